package io.foreflow.agent.frameworks.kubernetes;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.net.InetAddress;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class PodAddressesTest {
    private static final String SLICE = """
            {"type": "ADDED", "object": {"metadata": {"uid": "s"}, "endpoints": [{"addresses": ["%s"], "nodeName": "n1"}]}}
            """;

    @AutoClose
    private final PodAddresses addresses = new PodAddresses();

    @Test
    void anAddressOutlastsWatchesThatEndAtOnceButNotOneThatLeavesItOut() throws IOException {
        InetAddress pod = InetAddress.getByName("192.0.2.1");
        watch(SLICE.formatted("192.0.2.1"));
        watch("");
        watch("");
        assertThat(addresses.nodeOf(pod)).contains("n1");

        watch(SLICE.formatted("192.0.2.1"));
        watch(SLICE.formatted("192.0.2.2"));
        assertThat(addresses.nodeOf(pod)).isEmpty();
    }

    private void watch(String events) throws IOException {
        addresses.read(new ByteArrayInputStream(events.getBytes(UTF_8)));
    }
}
