# Each host made from an old image reported a past loss again

**Found by** a model that read the code for joining.

**How it showed.** A new host raised the alert that the ledger had gone back, if its image was from before a loss.

**Cause.** The image had its original's [`bookmark`](bookmark-outlives-its-cluster.md), which the new host showed as its own.

**Fix.** The bookmark has the name that its host had joined under, and no other host reads it.

**Cost.** A renamed host cannot show a loss by its bookmark at its first start.

**Open.** A copy that starts under its original's name, or in a topology file, still raises the alert. Tying the bookmark to the boot or to a network card was rejected, since a reboot or a new pod would then hide a true loss. The leader could ignore a bookmark from before the term of that host's last join. That needs a term in the bookmark, in `Join` and in each book, and has not been built.

**Test.** `JoiningAgainIT.aNewHostShowsNoLossByItsImagesBookmark`. `norDoesACopyThatStartsUnderItsOriginalsName` is expected to fail.
