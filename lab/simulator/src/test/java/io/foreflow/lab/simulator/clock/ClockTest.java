package io.foreflow.lab.simulator.clock;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class ClockTest {
    @Property(seed = "1", tries = 50)
    void timersFireByTimeAndThenInTheOrderOfTheirLastSetting(@ForAll long seed) {
        Random random = new Random(seed);
        Clock clock = new Clock();
        List<Integer> fired = new ArrayList<>();
        List<Timer> timers = IntStream.range(0, 200)
                .mapToObj(number -> clock.timer(() -> fired.add(number)))
                .toList();
        Map<Integer, Integer> dueByTimer = new LinkedHashMap<>();
        for (int change = 0; change < 1000; change++) {
            int number = random.nextInt(timers.size());
            dueByTimer.remove(number);
            if (random.nextInt(4) == 0) {
                timers.get(number).cancel();
            } else {
                dueByTimer.put(number, random.nextInt(50));
                timers.get(number).setIn(dueByTimer.get(number));
            }
        }

        clock.runUntil(50);

        assertThat(fired)
                .isEqualTo(dueByTimer.keySet().stream()
                        .sorted(Comparator.comparing(dueByTimer::get))
                        .toList());
    }

    @Test
    void aFailureInAnyZoneReachesTheCaller() {
        World world = new World(3);
        world.rackZones().get(2).clock().after(1_000_000_000, () -> {
            throw new IllegalStateException("broken");
        });

        assertThatThrownBy(() -> world.runWhile(() -> true, 4)).hasMessage("broken");
    }
}
