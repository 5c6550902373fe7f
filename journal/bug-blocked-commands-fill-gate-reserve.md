# Blocked commands filled the gate's reserve, and holds came too late

**Found by** an independent tester (a model), by reading, and then shown by tests of the gate. A second tester showed the first symptom on real processes.

| Symptom | Cause |
|---|---|
| With 256 untimed commands behind a held command, a load without its image or an absent command, the gate admitted no further burn of their operator | The reserve for the last hour went by times alone, and these commands never left it |
| After an old disk, a burn beyond its operator's 128 was held an hour before its time. A confirmation needs a downlink and an uplink | A hold needs a record, and the same lead applied to it |

**Fix.** Admission has four priorities, each with a reserve that no lower one can fill. A command that must be held is admitted a day ahead. A new reserve takes only commands that are due within the hour,
and that are timed or wait for nothing else. Every command has at least its earlier limit.

| Option, by reading | Why not |
|---|---|
| Keep blocked commands out of the one reserve | An untimed command that must be held would not be reported behind 128 distant ones |
| Sign `held` without a record | Couriers take any outcome as proof that the gate has the command, and evict it first |
| Admit every command that must be held | The gate's state is written whole, and would have no useful bound |

**Cost.** An operator can have 384 waiting commands of a class instead of 256. Held commands beyond an operator's first 256 are still reported only in their last hour, and have no forecast until then.

**Tests,** in `orbital-command`: `execute_burn_although_successors_of_a_held_command_fill_the_gate`, its two variants, and `hold_burn_hours_before_its_time_although_later_ones_fill_the_gate`.
