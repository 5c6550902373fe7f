# The approver was shown something other than a packet meant

**Found by** independent testers (models), in four forms:

| Form | Cause | Fix | Test |
|---|---|---|---|
| `old`, U+034F, `.log` displayed as `old.log` | Rust's `escape_debug` takes variation selectors and Hangul fillers for printable | Every `Default_Ignorable_Code_Point` is escaped, in the console too | `escape_only_characters_that_hide_or_reorder_text` |
| A column in `MB/s` filled `rate_mb_per_s` in `Mb/s` | The match by suffix ignores case, and skipped the check of the unit | It checks the dictionary's unit | `match_unit_of_a_column_to_the_suffix_of_an_argument` |
| Assigning one member of an aggregate hid the others | Any assignment made the whole argument fixed | Such an aggregate is a free argument whose assigned members must match | `show_and_accept_unassigned_members_of_aggregate` |
| A packet was also another command, but for a label or its length | Invalid candidates were dropped if one command matched | They are named in a warning | `name_command_that_differs_only_by_label_or_length` |

**Cost.** Commands that a dictionary tells apart only by length always carry a warning. Emoji with a variation selector are shown with its escape.
