# A host of 0.3.0 gives back no operator's shut-out

**Found by** a model that tested [the giving back of such shut-outs](reinstalled-controller-admits-leaked-operator.md).

**How it shows.** A controller that was installed afresh from an outdated `site/controller` admitted a shut-out operator, although a host of 0.3.0 that knew of it had returned.

**Cause.** By reading, `Desk.takeBack` learns of revocations only from a sealed copy of the roster, which that release does not give.

**No fix is possible on the controllers' side.** A question of 0.3.0 has only a version, a claim, an order and a term, and that release answers no question about its copy. So the shut-out never reaches the leader.
Refusing every operator after a loss was rejected: the leader cannot tell an outdated `authority.pem` from a current one, so each loss would lock out the people who must mend it. It raises the alert of loss, and one host of this release that had heard of the shut-out gives it back.

**Since.** Upgrades now pass through 0.3.1, so no host of 0.3.0 meets a newer leader.
