package io.foreflow.agent.frameworks.spark;

import static org.assertj.core.api.Assertions.assertThat;

import io.foreflow.common.model.Shuffle;
import io.foreflow.lab.fixtures.ListedOutput;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class ReducersTest {
    private static final long SECOND = 1_000_000_000;

    private final List<String> heard = new ArrayList<>();
    private final Reducers reducers = new Reducers(new Profiles(), new StartedReducers(heard));
    private long nowNanos;
    private final ExecutorLog log =
            new ExecutorLog("app", Path.of("app/0/stderr"), listing -> {}, line -> reducers.logged(line, nowNanos));

    @Test
    void aTaskThatEndedInSilenceDoesNotOutlastItsStagesRetry() {
        running(4, "1.0");
        running(0, "1.1");
        log.line("INFO Executor: Finished task 0.0 in stage 1.1 (TID 100)", false);

        assertThatALoneJoinIsPredicted();
    }

    @Test
    void aTaskWhoseFetchFailedEndsThoughItsStageIsRetriedElsewhere() {
        running(4, "1.0");
        log.line("ERROR ShuffleBlockFetcherIterator: Failed to get block(s) from h1:7337", false);

        assertThatALoneJoinIsPredicted();
    }

    private void assertThatALoneJoinIsPredicted() {
        running(7, "2.0");
        nowNanos += 30 * SECOND;
        needs(1);
        assertThat(heard).containsExactly("1:7-8");
    }

    @Test
    void predictsAPlainStageFromItsLogAndReportsEachReducerOnce() {
        running(4, "1.0");
        running(5, "1.0");
        needs(0);
        assertThat(heard).containsExactly("0:4-5", "0:5-6");
        needs(0);
        running(9, "1.0");
        assertThat(heard).containsExactly("0:4-5", "0:5-6", "0:9-10");
    }

    @Test
    void recognisesTheLogLineOfAPushBasedShuffle() {
        running(4, "1.0");
        log.line("INFO MapOutputTrackerWorker: Don't have map/merge outputs for shuffle 3, fetching them", false);
        assertThat(heard).containsExactly("3:4-5");
        assertThat(reducers.isMerged(3)).isTrue();
    }

    @Test
    void predictsBothSidesOfAJoin() {
        running(4, "2.0");
        needs(0);
        needs(1);
        running(5, "2.0");
        assertThat(heard).containsExactlyInAnyOrder("0:4-5", "1:4-5", "0:5-6", "1:5-6");
    }

    @Test
    void predictsTheSecondSideOfAJoinHoweverLateItIsAskedFor() {
        running(4, "2.0");
        needs(0);
        nowNanos += 30 * SECOND;
        needs(1);
        assertThat(heard).containsExactly("0:4-5", "1:4-5");
    }

    @Test
    void doesNotGiveAShuffleToAnotherJobsMapStage() {
        running(1, "7.0");
        nowNanos += 3 * SECOND;
        running(4, "1.0");
        needs(0);
        assertThat(heard).containsExactly("0:4-5");
    }

    @Test
    void doesNotGiveAShuffleThatOtherHostsGoOnReadingToAnotherJobsNewStage() {
        reducers.written(0, new ListedOutput(Shuffle.of("app", 0), 0, 0, 100, partition -> 1000));
        reducers.served("", 0, new TaskRanges.Range(60, 61), true, nowNanos);
        nowNanos += SECOND;
        running(1, "7.0");
        reducers.served("", 0, new TaskRanges.Range(61, 62), true, nowNanos);
        assertThat(heard).isEmpty();
    }

    @Test
    void doesNotTakeANewStageForASortsWhileAnotherMayBeFetching() {
        running(4, "1.0");
        needs(0);
        log.line("INFO Executor: Finished task 4.0 in stage 1.0 (TID 104)", false);
        running(5, "2.0");
        nowNanos += 3 * SECOND;
        running(6, "3.0");
        log.line("INFO ShuffleBlockFetcherIterator: Getting 9 (1.0 MiB) non-empty blocks including 1 local", false);
        assertThat(heard).containsExactly("0:4-5");
    }

    @Test
    void doesNotGuessWhenTwoStagesStartTogether() {
        running(1, "7.0");
        running(4, "1.0");
        needs(0);
        assertThat(heard).isEmpty();
    }

    @Test
    void believesNoIndexInARetriedStage() {
        running(0, "1.1");
        needs(0);
        assertThat(heard).isEmpty();
    }

    @Test
    void stopsBelievingTheLogWhenPartitionsAreCoalesced() {
        running(1, "1.0");
        needs(0);
        reducers.served("", 0, new TaskRanges.Range(22, 44), true, nowNanos);
        running(2, "1.0");
        nowNanos += 3 * SECOND;
        running(3, "2.0");
        needs(1);
        assertThat(heard).containsExactly("0:1-2");
    }

    @Test
    void believesNoIndexOfASqlStageBeforeRequestsShowHowItIsCut() {
        log.line("INFO CodeGenerator: Code generated in 8.1 ms", true);
        running(4, "1.0");
        needs(0);
        assertThat(heard).isEmpty();
    }

    @Test
    void stopsBelievingAStageWhenAnotherHostReadsWhatOurTaskWasTakenToRead() {
        running(4, "1.0");
        running(5, "1.0");
        needs(0);
        reducers.served("", 0, new TaskRanges.Range(4, 5), true, nowNanos);
        log.line("INFO Executor: Finished task 4.0 in stage 1.0 (TID 104)", false);
        running(9, "1.0");
        assertThat(heard).containsExactly("0:4-5", "0:5-6");
    }

    @Test
    void reportsAnotherAttemptAfterAFailure() {
        running(4, "1.0");
        needs(0);
        log.line("ERROR Executor: Exception in task 4.0 in stage 1.0 (TID 104)", false);
        log.line("INFO Executor: Running task 4.1 in stage 1.0 (TID 200)", false);
        assertThat(heard).containsExactly("0:4-5", "0:4-5");
    }

    private void running(int index, String stage) {
        log.line(
                "27/01/05 10:00:00 INFO Executor: Running task " + index + ".0 in stage " + stage + " (TID "
                        + (100 + index) + ")",
                false);
    }

    private void needs(int shuffle) {
        log.line(
                "INFO MapOutputTrackerWorker: Don't have map outputs for shuffle " + shuffle + ", fetching them",
                false);
    }
}
