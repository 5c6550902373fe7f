# Readers could not sign in at common OIDC providers

**Found by** an independent tester (a model), with mock providers, in four forms.

- A JSON error of the key endpoint replaced the cached keys by none. A response without a `keys` array is now a failure.
- Claims matched only as top-level strings. Booleans, numbers, paths and addresses in another case now match, and a missing verification is named.
- The console never asked for the scope `groups`. It now asks for each allowed claim's name that the provider lists as a scope.
- The token request named the client twice. It now uses one method that the provider supports.

**Cost.** None. No real provider was tried.

**Test.** The unit tests of `oidc.rs`.
