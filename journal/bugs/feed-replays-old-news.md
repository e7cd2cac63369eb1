# The feed gave old news, and news out of order

**Found by** a model that read the controller.

**How it showed.** In tests, an agent that joined an idle leader heard of a reducer that was 20 s old. And a retry came in one item with the end of the attempt before it, which the agent applied last. Both cost only predictions.

**Cause.** News expired only when more was added. Merging items lost their order.

**Fix.** News expires at each beat. Merging begins a new item where the order matters.

**Cost.** None known.

**Test.** `OldNewsTest`, and `BeatsTest.theNewsOfARetryComesAfterTheEndOfTheAttemptBeforeIt`.
