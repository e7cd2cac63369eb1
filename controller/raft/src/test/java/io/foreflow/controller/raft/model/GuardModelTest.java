package io.foreflow.controller.raft.model;

import static org.assertj.core.api.Assertions.assertThat;

import io.foreflow.controller.raft.model.GuardModel.Guard;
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
        "5, 1, 1, 2, 2, true",
        "5, 2, 2, 1, 1, false"
    })
    void noStateOfALargerModelBreaksAPromise(
            int replicas, int candidacies, int entries, int restarts, int lostDisks, boolean replacing) {
        noStateBreaksAPromise(replicas, candidacies, entries, restarts, lostDisks, replacing);
    }

    @Tag("long")
    @ParameterizedTest
    @CsvSource({"STALE_ANSWERS, false", "PROVISIONAL_ANSWERS, true"})
    void twoMorePartsAreNeededForTwoLostDisksOfFive(Guard weakened, boolean replacing) {
        assertThat(Exploration.of(new GuardModel(weakened, 5, 1, 1, 2, 2, replacing))
                        .violation())
                .isNotEmpty();
    }

    @Test
    void aRecoveryKeepsWhatTheSurvivorHoldsAndNeedsItsLeapOfTerms() {
        Exploration.Result whole = Exploration.of(new GuardModel(Guard.WHOLE, 3, 3, 1, 1, 1, true, true));
        Exploration.Result weakened = Exploration.of(new GuardModel(Guard.NO_TERM_LEAP, 3, 3, 1, 0, 0, false, true));

        assertThat(whole.violation()).as(whole.steps()).isEmpty();
        assertThat(weakened.violation()).isNotEmpty();
    }

    @Test
    void aReplicaThatHasForgottenAReplacementMustLearnItFromTheOthers() {
        assertThat(Exploration.of(new GuardModel(Guard.UNSHARED_FENCE, 3, 2, 1, 2, 1, true))
                        .violation())
                .isNotEmpty();
        assertThat(Exploration.of(new GuardModel(Guard.WHOLE, 3, 2, 1, 2, 1, true))
                        .violation())
                .isEmpty();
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
