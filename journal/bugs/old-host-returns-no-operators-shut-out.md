# A host of 0.3.0 gives back no operator's shut-out

**Found by** a model that tested [the giving back of such shut-outs](reinstalled-controller-admits-leaked-operator.md).

**How it shows.** A controller that was installed afresh from an outdated `site/controller` admitted a shut-out operator, although a host of 0.3.0 that knew of it had returned.

**Cause.** By reading, `Desk.takeBack` learns of revocations only from a sealed copy of the roster, which that release does not give.

**Fix and test.** None has been tried. It is a [known issue](../../docs/known-issues.md).
