# Wrappers forgot that `SIGPIPE` was ignored

**Found by** a tester of the clients.

**How it showed.** A service that was started with `SIGPIPE` ignored died of it under `tarn run`, `tarn batch` and `tarn preload`.

**Cause.** Rust ignores that signal before `main`, and gives each child the default action.

**Fix.** A constructor notes the inherited action, and the command gets that.

**Cost.** None.

**Test.** `wrappers-forget-that-sigpipe-is-ignored`.
