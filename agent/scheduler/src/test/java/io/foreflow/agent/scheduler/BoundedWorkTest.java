package io.foreflow.agent.scheduler;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import java.util.function.Supplier;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** No call costs the loop more than a fixed number of steps, however much the host holds. See {@link CrowdedNight}. */
class BoundedWorkTest {
    /** One look at each of 20,000 outputs would be more. */
    private static final long EVENT_STEPS_MAX = 35_000;

    /** Two budgets and their last pieces of work, at some twenty calls for each step of a budget. */
    private static final long ADVANCE_STEPS_MAX = 1_000_000;

    @ParameterizedTest(name = "seed {0}: {1} outputs of {2} blocks of {3} bytes, {4} reducers, {5}")
    @CsvSource({
        "1, 20000, 3000, 20000, 10000, PLAIN",
        "2, 20000, 3000, 2000, 4000, LOCAL",
        "3, 20000, 200000, 1000000, 10000, ADAPTIVE",
        "4, 300, 200000, 500, 10000, PLAIN",
        "5, 300, 200000, 0.3, 10000, ADAPTIVE",
        "6, 2000, 10000, 100000, 10000, HADOOP"
    })
    void noCallGrowsWithTheHost(long seed, int outputs, int partitions, double blockBytes, int reducers, String trait)
            throws ReflectiveOperationException {
        Supplier<?> night = (Supplier<?>) new StepCounter()
                .loadClass(CrowdedNight.class.getName())
                .getConstructors()[0]
                .newInstance(seed, outputs, partitions, blockBytes, reducers, trait);

        Map<?, ?> mostSteps = (Map<?, ?>) night.get();

        assertThat((Long) mostSteps.get("advance")).as("steps are counted").isGreaterThan(EVENT_STEPS_MAX);
        assertThat(mostSteps).allSatisfy((kind, steps) -> assertThat((Long) steps)
                .isLessThan(kind.equals("advance") ? ADVANCE_STEPS_MAX : EVENT_STEPS_MAX));
    }
}
