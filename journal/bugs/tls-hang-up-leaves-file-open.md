# Under TLS, a client's hang-up left files open

**Found by** a model that checked a record of clients' requests.

**How it showed.** 300 hang-ups left up to 25 shuffle files open in the server, until a garbage collection. A deleted file's space stayed taken meanwhile. Plain Spark left none.

**Cause.** The hook wrote a closed connection's waiting answers, so that they would fail. Under TLS, Spark's encoder opens each one's file, and nothing was left to close it.

**Fix.** On a closed connection, an answer from a file is replaced by a refusal first. The same hang-ups leave none open.

**Test.** `MissingFilesIT.noFileIsOpenedForAClientThatHasHungUpUnderTls`. Two that counted open files passed without the fix.
