# `import` crashed on a zstd log if the temporary directory was `noexec`

**Found by** the test of the operator's tools, model-run.

**How it showed.** It printed an `UnsatisfiedLinkError` with a stack trace, and exited with 1.

**Cause.** The libraries for zstd and snappy unpack their native code into the temporary directory, and nothing caught their failure.

**Fix.** `Codec` turns it into an error that names the directory, what it needs, and how to choose another. Like any log that cannot be
read, the log is left out with a warning, or refused if there is no other.

**Cost.** None.

**Test.** `UnusableTempTest.importSaysWhyItCannotUnpackALog`.
