package io.foreflow.hook;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.foreflow.hook.protocol.Orders;
import io.foreflow.hook.rig.Line;
import io.foreflow.hook.rig.MockAgent;
import io.foreflow.hook.rig.MockAgent.Event;
import io.foreflow.hook.rig.Reducer;
import io.foreflow.hook.rig.Shuffle;
import io.foreflow.hook.rig.Shuffle.Fetch;
import io.foreflow.hook.rig.Wiretap;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class EncryptionIT extends OnHost {
    private static final String SECRET = "the application's secret";

    @ParameterizedTest
    @CsvSource({
        "SPARK_3,login",
        "SPARK_3,sasl",
        "SPARK_3,aes",
        "SPARK_4,login",
        "SPARK_4,aes",
        "SPARK_4,gcm",
        "SPARK_4,tls"
    })
    void schedulesFetchesThatTheWireHides(Line line, String protection) throws Exception {
        Map<String, String> settings = settings(protection);
        Shuffle shuffle = host.start(line, settings).shuffle(0, 3, 2, 300_000);
        MockAgent agent = host.agent(Duration.ofMillis(500), Duration.ofSeconds(1));
        Wiretap wire = host.own(new Wiretap(host.port()));
        Reducer reducer = host.reducer(wire.port(), settings);

        Fetch inMemory = shuffle.fetch(reducer, 0);
        agent.orders().release(agent.awaitHeard("asked", 3).get(0).number(0), Orders.ALL);
        inMemory.awaitEveryByte();
        // This one waits for the limit, so a sign of life goes through the encryption too.
        shuffle.fetchToDisk(reducer, 1).awaitEveryByte();

        assertThat(agent.awaitHeard("answered", 6))
                .extracting(answer -> answer.number(2))
                .containsOnly(300_000L);
        assertThat(wire.fromServer().length()).isGreaterThan(6 * 300_000);
        assertThat(wire.fromServer().contains(Shuffle.PLAIN_TEXT)).isEqualTo(protection.equals("login"));
        assertThat(agent.heard("accepted")).hasSize(1);
        assertThat(agent.heard("stoodAside")).isEmpty();
    }

    @Test
    void theAgentHearsNothingOfAClientThatIsRefused() throws Exception {
        Shuffle shuffle = host.start(Line.SPARK_4, settings("login")).shuffle(0, 1, 2, 1000);
        MockAgent agent = host.agent();
        agent.holding(false);

        for (Map<String, String> wrong : List.of(Map.<String, String>of(), Map.of("secret", "a guess"))) {
            Reducer stranger = host.reducer(host.port(), wrong);
            assertThatThrownBy(shuffle.fetch(stranger, 0)::awaitEveryByte).hasCauseInstanceOf(Exception.class);
        }
        shuffle.fetch(host.reducer(), 1).awaitEveryByte();

        agent.awaitHeard("ended", 1);
        assertThat(agent.heard("connected")).hasSize(1);
        assertThat(agent.heard("opened"))
                .extracting(Event::call)
                .singleElement()
                .satisfies(call -> assertThat(new String(call, ISO_8859_1)).doesNotContain(SECRET));
    }

    private Map<String, String> settings(String protection) throws Exception {
        Map<String, String> settings = new HashMap<>(Map.of("secret", SECRET));
        switch (protection) {
            case "sasl" -> settings.put("spark.authenticate.enableSaslEncryption", "true");
            case "aes", "gcm" -> {
                settings.put("spark.network.crypto.enabled", "true");
                settings.put("spark.network.crypto.saslFallback", "false");
                settings.put(
                        "spark.network.crypto.cipher",
                        protection.equals("aes") ? "AES/CTR/NoPadding" : "AES/GCM/NoPadding");
            }
            case "tls" -> settings.putAll(host.tlsSettings());
            default -> {}
        }
        return settings;
    }
}
