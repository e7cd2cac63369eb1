package io.foreflow.controller.planner.jobs;

import static org.assertj.core.api.Assertions.assertThat;

import io.foreflow.wire.Declaration;
import io.foreflow.wire.Declaration.Kind;
import io.foreflow.wire.DeclarationsChange;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** What the store of events and priorities keeps, and what it has room for. */
class DeclarationsTest {
    private static final Declaration PRIORITY = Declaration.newBuilder()
            .setSubject("app-1")
            .setKind(Kind.PRIORITY)
            .setAtMillis(1)
            .addValues("5")
            .addValues("50")
            .build();

    @Test
    void overSixteenMegabytesOfEventsPushOutNothing() {
        Declarations stored = new Declarations();
        store(stored, List.of(PRIORITY));
        IntStream.range(0, 20).forEach(task -> store(stored, List.of(longStart(task, 1_000_000))));

        assertThat(stored.all()).hasSize(21);
    }

    @Test
    void eventsExpireAndPrioritiesDoNot() {
        Declarations stored = new Declarations();
        store(stored, List.of(PRIORITY, longStart(10, 1), longStart(20, 1)));

        stored.apply(DeclarationsChange.newBuilder().setKeepFromMillis(20).build());

        assertThat(stored.all()).containsExactly(longStart(20, 1), PRIORITY);
    }

    @Test
    void theOldestEventsOfALeaderThatRefusesNoneGoBeforeTheyFillTheHeap() {
        Declarations stored = new Declarations();
        store(stored, List.of(PRIORITY));
        Declaration large = longStart(0, 1_000_000);
        IntStream.range(2, 1000)
                .forEach(task -> store(
                        stored,
                        List.of(large.toBuilder()
                                .setSubject("\tt" + task)
                                .setAtMillis(task)
                                .build())));

        assertThat(stored.all().size()).isBetween(200, 220);
        assertThat(stored.newestEventMillisBefore(Long.MAX_VALUE)).hasValue(999);
        assertThat(stored.priorities()).containsExactly(PRIORITY);
    }

    @Test
    void aFullStoreHasRoomForTheNextRunOfADagAndForNewOnesOnceOthersHaveExpired() {
        Declarations stored = new Declarations(1 << 20);
        int count = 0;
        while (stored.hasRoomForEvents(dag("etl" + count, count))) {
            store(stored, dag("etl" + count, count));
            count++;
        }
        assertThat(stored.graph().describe(List.of())).hasSize(count * 101);
        assertThat(stored.hasRoomForEvents(dag("etl0", 100))).isTrue();

        stored.apply(DeclarationsChange.newBuilder().setKeepFromMillis(1).build());

        assertThat(stored.hasRoomForEvents(dag("etl" + count, 100))).isTrue();
    }

    /** As after an upgrade, since 0.4.0 stored more DAGs, and fewer kinds of statement about each. */
    @Test
    void anOverfullStoreTakesANewKindOfStatementAboutAStoredDag() {
        Declarations stored = new Declarations(550_000);
        IntStream.range(0, 10).forEach(number -> store(stored, dag("etl" + number, number)));
        Declaration.Builder muted =
                Declaration.newBuilder().setKind(Kind.MUTED_TASKS).setAtMillis(100);

        assertThat(stored.hasRoomForEvents(
                        List.of(muted.setSubject("airflow\tetl0").build())))
                .isTrue();
        assertThat(stored.hasRoomForEvents(
                        List.of(muted.setSubject("airflow\tnew").build())))
                .isFalse();
    }

    @Test
    void aReplicaWithLessRoomKeepsEveryEventAndBuildsTheNewestWholeDags() {
        Declarations stored = new Declarations(550_000);
        IntStream.range(0, 10).forEach(number -> store(stored, dag("etl" + number, number)));

        assertThat(stored.all()).hasSize(10 * 101);
        assertThat(stored.graph().describe(List.of())).hasSize(2 * 101).allMatch(task -> task.name()
                .matches("etl[89].*"));
    }

    @Test
    void noSurveyWaitsForALargeGraphThatAnotherThreadRenews() {
        Declarations stored = new Declarations();
        stored.renewGraphApart();
        store(stored, dag("small", 0));
        TaskGraph small = stored.graph();
        IntStream.range(0, 200).forEach(number -> store(stored, dag("etl" + number, number)));

        assertThat(stored.graph()).isSameAs(small);
        assertThat(small.isEmpty()).isFalse();
        stored.renewGraph();
        assertThat(stored.graph().describe(List.of())).hasSize(201 * 101);
    }

    /** Of a hundred tasks. */
    private static List<Declaration> dag(String name, long atMillis) {
        List<String> tasks = IntStream.range(0, 100)
                .mapToObj(task -> "airflow\t" + name + ".t" + task)
                .toList();
        Declaration.Builder statement = Declaration.newBuilder().setAtMillis(atMillis);
        List<Declaration> all = new ArrayList<>();
        tasks.forEach(task ->
                all.add(statement.setSubject(task).setKind(Kind.NEXT_IN_DAG).build()));
        all.add(statement
                .setSubject("airflow\t" + name)
                .setKind(Kind.TASKS)
                .addAllValues(tasks)
                .build());
        return all;
    }

    private static Declaration longStart(int number, int characters) {
        return Declaration.newBuilder()
                .setSubject("\tt" + number)
                .setKind(Kind.STARTED)
                .setAtMillis(number)
                .addValues("x".repeat(characters))
                .build();
    }

    private static void store(Declarations stored, List<Declaration> declarations) {
        stored.apply(
                DeclarationsChange.newBuilder().addAllDeclarations(declarations).build());
    }
}
