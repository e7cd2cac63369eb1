package io.foreflow.controller.feed;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.foreflow.protocol.feed.ExcerptCipher;
import io.foreflow.wire.Advice;
import io.foreflow.wire.Reducer;
import io.foreflow.wire.StandingPlan;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class BeatsTest {
    private final Feed feed = new Feed();
    private final Beats beats = new Beats(feed, 1, new AtomicLong()::incrementAndGet);
    private final List<ByteString> sent = new ArrayList<>();
    private final List<Subscriber> agents = new ArrayList<>();

    @Test
    void allAgentsShareOneExcerptWhichOnlyTheKeyOpens() {
        IntStream.range(0, 100).forEach(host -> join());
        beat();
        Advice news = news(0, 10);
        feed.append(news, 0);

        assertThat(beat()).containsExactly(news);
        assertThat(sent).hasSize(100).containsOnly(sent.get(0));
        assertThat(sent.get(0).endsWith(news.toByteString())).isFalse();
    }

    @Test
    void anAgentWithNothingNewToHearGetsNoFrame() {
        Subscriber asking = join();
        join();
        asking.asked(7, true);
        asking.confirm(6);
        beat();
        assertThat(sent).isEmpty();

        asking.confirm(7);
        beat();

        assertThat(sent).hasSize(1);
    }

    @Test
    void aFloodOfNewsTakesSeveralBeatsAndHoldsUpNoPlan() {
        join();
        IntStream.range(0, 100).forEach(item -> feed.append(news(100 * item, 100), 0));
        feed.append(plan(1), 0);

        List<Advice> heard = new ArrayList<>(beat());
        assertThat(heard).startsWith(plan(1));
        assertThat(sent.get(0).size()).isLessThan(20_000);
        IntStream.range(0, 20).forEach(more -> heard.addAll(beat()));

        assertThat(heard.stream()
                        .flatMap(item -> item.getReducersList().stream())
                        .toList())
                .isEqualTo(news(0, 10_000).getReducersList());
    }

    @Test
    void aSnapshotHasOnlyTheNewestPlanAndAMegabyteOfTheNewestNews() {
        feed.append(plan(1), 0);
        feed.append(plan(2), 0);
        for (int item = 0; item < 200; item++) {
            feed.append(news(1000 * item, 1000), 0);
            beat();
        }

        join();
        List<Advice> snapshot = beat();

        assertThat(snapshot).hasSize(2).startsWith(plan(2));
        assertThat(snapshot.get(1).getReducersList()).endsWith(news(199_999, 1).getReducers(0));
        assertThat(sent.get(0).size()).isBetween(1_000_000, 1_100_000);
    }

    /** An agent takes an item's reducers before those that are gone. */
    @Test
    void theNewsOfARetryComesAfterTheEndOfTheAttemptBeforeIt() {
        Advice retry = news(0, 1);
        Advice gone = Advice.newBuilder().addGone(retry.getReducers(0)).build();
        feed.append(gone, 0);
        feed.append(retry, 0);
        join();

        assertThat(beat()).containsExactly(gone, retry);
    }

    @Test
    void agentsThatKeepJoiningShareLargeSnapshots() {
        feed.append(news(0, 30_000), 0);
        beat();

        Set<ByteString> snapshots = new HashSet<>();
        int served = 0;
        for (int beat = 0; beat < 40; beat++) {
            if (beat < 32) {
                join();
            }
            beat();
            snapshots.addAll(sent);
            served += sent.size();
        }

        assertThat(served).isEqualTo(32);
        assertThat(snapshots.size()).isLessThan(8);
    }

    @Test
    void oneGapCostsOneSnapshotHoweverOftenItIsToldOf() {
        Subscriber agent = join();
        feed.append(plan(1), 0);
        beat();
        feed.append(news(0, 1), 0);
        beat();

        agent.sawGap(2);
        assertThat(beat()).containsExactly(plan(1), news(0, 1));
        agent.sawGap(2);
        assertThat(beat()).isEmpty();
    }

    private Subscriber join() {
        Subscriber agent = new Subscriber((excerpt, stamp) -> sent.add(excerpt));
        agent.nextMessage();
        agent.beginFeed();
        agents.add(agent);
        return agent;
    }

    /** Returns the items of its first frame. */
    private List<Advice> beat() {
        sent.clear();
        beats.beat(agents, 0, 0);
        return sent.isEmpty()
                ? List.of()
                : new ExcerptCipher(feed.key()).decrypt(sent.get(0)).getItemsList();
    }

    private static Advice plan(long shuffle) {
        return Advice.newBuilder()
                .setPlan(StandingPlan.newBuilder().addKey(shuffle))
                .build();
    }

    private static Advice news(int firstPartition, int count) {
        Advice.Builder news = Advice.newBuilder();
        IntStream.range(firstPartition, firstPartition + count)
                .forEach(partition ->
                        news.addReducers(Reducer.newBuilder().setShuffle(1).setFirstPartition(partition)));
        return news.build();
    }
}
