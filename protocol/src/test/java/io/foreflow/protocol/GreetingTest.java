package io.foreflow.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import io.foreflow.wire.Standing;
import org.junit.jupiter.api.Test;

class GreetingTest {
    @Test
    void aListOfControllersThatIsShorterThanTheClusterIsNamed() {
        Standing ofFive = Standing.newBuilder()
                .setVersion(Protocol.VERSION)
                .setReplicas(5)
                .build();

        assertThat(Greeting.objectionIn(ofFive, 3)).contains("5 replicas", "'controllers' lists 3");
        assertThat(Greeting.objectionIn(ofFive, 5)).isEmpty();
    }

    @Test
    void aControllerOfAnotherVersionIsNamedWithTheCure() {
        assertThat(Greeting.objectionIn(Standing.newBuilder().setVersion(1).build(), 3))
                .contains("protocol version 1, and this node 2", "works alone", "Upgrade");
    }
}
