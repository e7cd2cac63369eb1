package io.foreflow.agent.process;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ChildJvmTest {
    @ParameterizedTest
    @CsvSource({
        "-Dcom.sun.management.jmxremote.port=9404, false",
        "-javaagent:exporter.jar=9404:rules.yaml, false",
        "-agentlib:jdwp=address=5005, false",
        "-Xmx1g, true"
    })
    void anOptionThatMayOpenAPortStaysWithTheParent(String option, boolean passedOn) {
        assertThat(ChildJvm.mayShare(option)).isEqualTo(passedOn);
    }
}
