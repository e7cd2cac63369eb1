# Pieces of a snapshot were sent more than once

**Found by** a model that read the controller.

**How it showed.** In simulation, a follower 100 ms from its leader got one of three pieces twice.

**Cause.** Each repeat of the offer made the follower ask again, though the piece was on its way.

**Fix.** It asks again only after an election timeout with no piece.

**Cost.** A piece that is really lost is sent up to that much later.

**Test.** `RejoiningTest.aPieceOfASnapshotThatIsOnItsWayIsNotAskedForAgain`.
