# A forwarder's settings were saved as the last that worked

**Found by** a test of [the checks of listening addresses](drain-takes-mixed-up-listens.md), model-run.

**How it showed.** A new host's first file had two slips, so only a forwarder ran. The file was mended and the supervisor restarted. From then on the right file was refused against the wrong one, through drains and reboots.

**Cause.** Since 45574e77 a supervisor with no last settings takes those of the worker that it adopts, and a forwarder gives its own too.

**Fix.** A forwarder heads them with a comment, and an adoption leaves those out. Having it give none was rejected, since a supervisor that refuses its file starts from them.

**Cost.** None. A forwarder of 9b87c53a has no such comment. A drain, and a supervisor whose file cannot be parsed, were [mended later](drain-judged-against-forwarders-slip.md).

**Test.** `HandoverIT.anAdoptedForwardersSettingsAreNotTakenToHaveWorked`, seen failing.
