package io.foreflow.controller.lineage;

import static org.assertj.core.api.Assertions.assertThat;

import io.foreflow.common.status.Reply;
import io.foreflow.controller.planner.jobs.Declarations;
import io.foreflow.wire.Declaration;
import io.foreflow.wire.DeclarationsChange;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Packed events are small on the wire, so many can be read before the turn comes that stores them. */
class UnstoredEventsTest implements LineageIntake.Leader {
    private static final String TEN_MEGABYTES = "x".repeat(10_000_000);

    private final Declarations stored = new Declarations(100 << 20);
    private final UnstoredEvents unstored = new UnstoredEvents(stored, this, () -> 0);
    private boolean leads;

    @Test
    void aLeaderStoresABurstOfLargeEventsAsTheyCome() {
        leads = true;

        List<CompletableFuture<Reply>> replies = addBurst();

        assertThat(replies).filteredOn(reply -> !reply.isDone()).hasSizeLessThanOrEqualTo(3);
        unstored.advance();
        assertThat(replies).allMatch(reply -> reply.join().code() == Reply.OK);
    }

    @Test
    void aFollowerRefusesWhatItCannotHoldOfABurst() {
        assertThat(addBurst().subList(3, 12))
                .allMatch(reply -> reply.isDone() && reply.join().code() == 503);
    }

    private List<CompletableFuture<Reply>> addBurst() {
        Declaration.Builder start = Declaration.newBuilder()
                .setSubject("airflow\tload")
                .setKind(Declaration.Kind.STARTED)
                .addValues(TEN_MEGABYTES);
        return IntStream.range(0, 12)
                .mapToObj(run -> unstored.add(List.of(start.setAtMillis(run).build())))
                .toList();
    }

    @Override
    public boolean leads() {
        return leads;
    }

    @Override
    public boolean isConfirmed() {
        return leads;
    }

    @Override
    public void commit(DeclarationsChange change) {
        stored.apply(change);
    }

    @Override
    public boolean isAlone() {
        return false;
    }

    @Override
    public boolean followsAnother() {
        return false;
    }

    @Override
    public void offer(DeclarationsChange change) {}
}
