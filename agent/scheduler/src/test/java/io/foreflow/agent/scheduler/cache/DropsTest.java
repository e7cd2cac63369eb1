package io.foreflow.agent.scheduler.cache;

import static io.foreflow.agent.scheduler.TestHost.MB;
import static org.assertj.core.api.Assertions.assertThat;

import io.foreflow.agent.scheduler.CacheHost;
import io.foreflow.agent.scheduler.Fetch;
import io.foreflow.agent.scheduler.Load;
import io.foreflow.common.model.MapOutput;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DropsTest {
    @ParameterizedTest
    @CsvSource({"WAS_CACHED, 10000, true", "FROM_DISK, 10000, false", "WAS_CACHED, 150, false"})
    void pagesThatWereThereAlreadyStayWhileTheHostHasRoom(Load.Outcome outcome, long hostMegabytes, boolean stay) {
        CacheHost host = new CacheHost() {
            @Override
            public long hostMemoryBytes() {
                return hostMegabytes * MB;
            }
        };
        host.memoryBytes = 100 * MB;
        MapOutput output = host.find(0, 1, 200, MB).get(0);

        for (int partition = 0; partition < 200; partition++) {
            Fetch fetch = host.request(output, partition);
            while (!host.released.remove(fetch)) {
                host.finishLoad(outcome);
            }
            host.send(fetch);
        }
        host.idle(70);

        assertThat(host.dropped.isEmpty()).isEqualTo(stay);
    }
}
