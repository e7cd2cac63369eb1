package io.foreflow.consensus.model;

import static org.assertj.core.api.Assertions.assertThat;

import io.foreflow.consensus.model.GuardModel.Guard;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class GuardModelTest {
    @ParameterizedTest
    @CsvSource({"3, 2, 1, 1, 1, true", "3, 2, 2, 1, 1, false", "5, 1, 1, 1, 1, true"})
    void noStateBreaksAPromise(
            int replicas, int candidacies, int entries, int restarts, int lostDisks, boolean replacing) {
        Exploration.Result result = Exploration.of(
                new GuardModel(Guard.WHOLE, replicas, candidacies, entries, restarts, lostDisks, replacing));

        assertThat(result.violation()).as(result.steps()).isEmpty();
        assertThat(result.states()).isGreaterThan(10_000);
    }

    @Tag("long")
    @ParameterizedTest
    @CsvSource({
        "3, 2, 2, 2, 1, true",
        "3, 3, 2, 2, 1, false",
        "5, 2, 1, 1, 1, true",
        "5, 1, 1, 2, 1, true",
        "5, 2, 2, 1, 1, false",
        "5, 1, 1, 2, 2, false"
    })
    void norDoesAnyInLargerModels(
            int replicas, int candidacies, int entries, int restarts, int lostDisks, boolean replacing) {
        noStateBreaksAPromise(replicas, candidacies, entries, restarts, lostDisks, replacing);
    }

    @Tag("long")
    @Test
    void twoLostDisksOfFiveNeedTheRoundToStartOver() {
        assertThat(Exploration.of(new GuardModel(Guard.STALE_ANSWERS, 5, 1, 1, 2, 2, false))
                        .violation())
                .isNotEmpty();
    }

    /** The known limit, which docs/replication.md states. */
    @Tag("long")
    @Test
    void aReplacedMachineThatStillRunsLeavesNoRoomForASecondLostDisk() {
        assertThat(Exploration.of(new GuardModel(Guard.WHOLE, 5, 1, 1, 2, 2, true))
                        .violation())
                .isNotEmpty();
    }

    @ParameterizedTest
    @CsvSource({
        "NONE, 3",
        "NONE, 5",
        "NO_TERM_FLOOR, 3",
        "NO_POSITION_FLOOR, 3",
        "NO_FENCE, 3",
        "MAJORITY_OF_PEERS, 5",
        "UNCOMMITTED_VOUCHER, 5"
    })
    void everyPartOfTheGuardIsNeeded(Guard weakened, int replicas) {
        GuardModel model = new GuardModel(weakened, replicas, 2, 1, 1, 1, weakened == Guard.NO_FENCE);

        assertThat(Exploration.of(model).violation()).isNotEmpty();
    }
}
