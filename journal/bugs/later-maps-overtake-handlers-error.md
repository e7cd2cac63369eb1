# A later map's bytes went in place of a lost map's

**Found by** a model that checked a record of clients' requests. When a map's file was lost, a reducer of Hadoop up to 3.3 got that map's header and then other maps' bytes as its block.

**Cause.** That server writes a header before it opens the file, and then reports its error. The hook let its held blocks go before it passed the report on. Each made the server write another map, which so overtook the report.
The report could also overtake a held block whose first bytes were being read.

**Fix.** On both Netties the report waits in the same queue as the maps, and nothing behind it is sent.
Keeping the order alone failed. The server asks for the close only once its write has returned, and by then the later maps had followed the report.

**Tests.** `HadoopIT.noLaterMapStandsInForOneWhoseFileIsLost` and `GateTest.anErrorsReportGoesLastThoughABlockIsBeingRead`.
