package io.foreflow.controller.planner;

import static org.assertj.core.api.Assertions.assertThat;

import io.foreflow.wire.Advice;
import io.foreflow.wire.Reducer;
import io.foreflow.wire.StandingPlan;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class AdvicePacerTest {
    private static final Advice NEWS =
            Advice.newBuilder().addReducers(Reducer.newBuilder().setHost(1)).build();

    private final AdvicePacer pacer = new AdvicePacer(0);
    private final List<Advice> sent = new ArrayList<>();
    private final List<Integer> hosts = IntStream.range(0, 100).boxed().toList();

    @Test
    void aLargePlanIsSpreadOutAndOvertakenByNewsAndByItsSuccessor() {
        Advice first = planOf80kB(1);
        Advice second = planOf80kB(2);
        hosts.forEach(host -> pacer.add(host, first));
        release(0);
        assertThat(sent).hasSizeBetween(10, 15);

        sent.clear();
        hosts.forEach(host -> pacer.add(host, second));
        pacer.add(hosts.get(99), NEWS);
        IntStream.rangeClosed(1, 20).forEach(step -> release(10 * step));

        assertThat(sent).hasSize(101).startsWith(NEWS).doesNotContain(first);
    }

    @Test
    void aPlanThatCarriesNewsIsNeverReplaced() {
        Advice both =
                NEWS.toBuilder().setPlan(StandingPlan.getDefaultInstance()).build();
        pacer.add(hosts.get(0), both);
        pacer.add(hosts.get(0), planOf80kB(1));
        release(0);

        assertThat(sent).containsExactly(both, planOf80kB(1));
    }

    private void release(int atMillis) {
        pacer.release(atMillis * 1_000_000L, (host, advice) -> sent.add(advice));
    }

    private static Advice planOf80kB(long key) {
        return Advice.newBuilder()
                .setPlan(StandingPlan.newBuilder().addAllKey(Collections.nCopies(10_000, key)))
                .build();
    }
}
