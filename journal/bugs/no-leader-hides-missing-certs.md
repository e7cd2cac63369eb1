# `forecast` did not say that it lacked `--certs`

**Found by** a test of the operator's tools, model-run, as a lead.

**How it showed.** Against controllers with TLS, and without `--certs`, `forecast` said only that no leader answers. So did every command that asks the leader.

**Cause.** `LeaderOptions` dropped each request's failure.

**Fix.** The error gives each address with its reason. If none answered and `--certs` is missing, it names that option.

**A lead that was wrong.** Nothing was thought to warn of the operator's own certificate. With five days left, `forecast` and `replica list` both warned, and `forecast` named the expired file
under a clock ten days on. The manual now says so.

**Test.** `LeaderOptionsTest.saysWhyControllersWithTlsDoNotAnswer`, which was seen to fail without the fix.
