# Python ran a command on another satellite, with another value, or in part

**Found by** an independent tester (a model), in three forms.

- A campaign read the name `2-2` as a range. Python now drafts with the server's table of names, which `GET /v1/names` returns with all aliases.
- `bytes` for a string argument arrived as their hexadecimal text. They now have a tag that only a binary argument accepts.
- The first submissions of a large campaign ran before the server refused a later one. Python now has all orders checked first, by the route of a preview, which also applies the owner's limits.

**Cost.** One more request per campaign, and a forecast for one above 256 KiB.

**Test.** `python/tests/test_campaign_refusals.py`.
