package io.foreflow.hook.rig;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.IOException;

/** What a {@link ServiceMain} uses after a collection. */
public record Footprint(long heapBytes, int threads, int descriptors) {
    public static Footprint of(Jvm server) throws IOException {
        String[] numbers = server.ask().split(" ", -1);
        return new Footprint(Long.parseLong(numbers[0]), Integer.parseInt(numbers[1]), Integer.parseInt(numbers[2]));
    }

    /** It waits, since the server closes connections a little after their clients do. */
    public void awaitAgain(Jvm server, long heapSlackBytes) {
        await().atMost(30, SECONDS).untilAsserted(() -> {
            Footprint now = of(server);
            System.out.println(this + " became " + now);
            assertThat(now.heapBytes).as("heap").isLessThan(heapBytes + heapSlackBytes);
            assertThat(now.threads).as("threads").isLessThanOrEqualTo(threads);
            assertThat(now.descriptors).as("descriptors").isLessThanOrEqualTo(descriptors);
        });
    }
}
