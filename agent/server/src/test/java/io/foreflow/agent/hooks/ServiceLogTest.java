package io.foreflow.agent.hooks;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.foreflow.agent.frameworks.spark.SentLines;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;

class ServiceLogTest {
    private static final int CLIENTS = 10_000;

    @Test
    void blocksAreStillRecognisedAfterEveryHostOfALargeClusterHasFetched() throws UnknownHostException {
        HookedHost host = new HookedHost();
        ServiceLog log = new ServiceLog(Path.of("sent.log"), host.hooks);
        log.hook.replayed();
        String call = new String(ToyCalls.call("job", 0, 1), UTF_8);

        for (int client = 0; client < CLIENTS; client++) {
            InetAddress address = InetAddress.getByAddress(new byte[] {127, 1, (byte) (client >> 8), (byte) client});
            log.tell(List.of(new SentLines.Line(call, ToyCalls.BLOCK_BYTES, address)));
        }

        assertThat(host.session.counts().completed).isEqualTo(CLIENTS);
    }
}
