package io.foreflow.controller.switches;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;

class LinuxPortsTest {
    @Test
    void warningsAreNoPartOfTheAnswerHoweverManyTheyAre() throws IOException {
        assertThat(LinuxPorts.jsonFrom(List.of("sh", "-c", "yes Dump was interrupted | head -9000 >&2; echo '[7]'")))
                .hasToString("[7]");
    }

    @Test
    void aControlCharacterInAnAliasSpoilsNoAnswer() throws IOException {
        assertThat(LinuxPorts.jsonFrom(List.of("echo", "[\"a\033\", 7]")).get(1))
                .hasToString("7");
    }

    @Test
    void aFailureGivesTheProgramsReason() {
        assertThatIOException()
                .isThrownBy(() -> LinuxPorts.jsonFrom(List.of("sh", "-c", "echo no namespace >&2; exit 1")))
                .withMessageEndingWith(": no namespace");
    }
}
