# The console pages on the server, shows the age of all data, and signs decoded bytes

## Problem

Fault D14. With 61 burns in flight the console showed 25, and after 50 routine commands "No hazardous command has been
logged": it filtered one page in the browser. Without gateways it said that no block was waiting. With the server paused,
rows stayed green for 90 s. A cancelled burn was a green "root-final". Each panel decided for itself what missing data
meant. It also could not sign, and replaced whole tables, so that Enter could open another burn.

## Decisions

| Question | Chosen | Considered and not built |
|---|---|---|
| Rendering | Preact with keyed rows, which keep the focus. The bundle has about 92 kB. | More DOM code would have needed its own reconciliation. |
| Requests | TanStack Query. A response is stored under its path, so a slow one cannot replace another lookup. | A request counter in each view |
| Staleness | One `Panel` around all polled data, with its own timer. A paused server accepts connections, so no error ever arrives. | A short request timeout: a list legitimately waits 3 s for a dead center and 2 s for a gateway. |
| What is signed | The server sends `order_hex`. The page decodes it strictly, recomputes the identifier, and signs the same array. New orders are encoded, then decoded for display. | Showing the JSON would not bind the display to the signature. The Rust codec as WebAssembly would avoid a second implementation, but needs `wasm-unsafe-eval` in the CSP and a second Rust target. |
| The key | Non-extractable WebCrypto, in memory only | IndexedDB would leave a signing key on a shared workstation. |
| Tests | Selenium, with Debian's two browsers | Playwright's Firefox support is built on its own patched browser. |

The cost of the second codec: a new order field needs a case in `signing/order.ts`. Until then the page refuses that order.

## Measurements

31 satellites and 6 centers, a development build, headless Chromium, a shared 32-core machine under other load; three runs each.

| Figure | Runs |
|---|---|
| Page load until the list shows, 6 burns | 0.29, 0.40, 0.25 s |
| The same with 1,006 burns | 0.45, 0.24, 0.20 s |
| SIGSTOP of the server until nothing is green | 10.5, 10.3, 10.3 s |

The tests can fail: without the identifier check, with rows keyed by index, and without the response-age limit, the test of
each rule failed. The last mutant survived at first, because the 30 s request timeout also makes a panel stale; the test now
checks the stated cause. These mutants are not in `mutants/`, because each needs a rebuilt bundle.

## What the tests found

- A cancelled burn still showed a green "executed": the stage of its cancellation. It now reads "applied".
- The fork test restores a center's disks, so that it signs two branches. A search whose matches lay on both sides of the
  anchor then answered 404, because a forked validator's ranges end at the anchor. The server now reads those entries singly.
- Searches and command lists called a contested log complete, although they read one branch and the other may win. Both now
  report it as incomplete.
- A wrong guess: a root-final entry seemed to be missing from a search. It was listed, as contested. The test had stopped the
  fleet right after the ruling, and restarted it without gateways; validators store a head only within about 2 s. The test
  now waits before it copies the disks. The status still regresses in that case, until a gateway returns.

## Showing the server's answers

The console had its own copy of the rules for approving, and took the text of the approval box from the button. So it said "releases"
for a cancellation. It now shows the server's `actions`, and names the kind of a signature after the bytes that it signs. A request to
cancel is part of the one component that shows a stage, so that a new view cannot omit it.

A campaign was grouped into cards of equal orders, which made one card for each row of a table of burns. Now a signed field stands
above the table if all orders agree on it, and is a column otherwise.

The browser returns the focus to a dialog's opener. That fails in the usual case: after an approval, the opener's row no longer matches
the filter. The focus then goes to the row's panel.
