package io.foreflow.common.model;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class HadoopRacksTest {
    @TempDir
    Path directory;

    @ParameterizedTest
    @CsvSource({"w1, 192.0.2.1, /a", "W1.example.com, 192.0.2.1, /a", "w2, 192.0.2.2, /b", "w, 192.0.2.3,"})
    void aTableAsPeopleSaveItNamesAHostInAnyOfItsForms(String name, String address, @Nullable String rack)
            throws IOException {
        Files.writeString(directory.resolve("table"), "\uFEFFw1.example.com\t/a\r\n\r\n# racks\r\n 192.0.2.2  /b");

        assertThat(find("table", name, address)).isEqualTo(Optional.ofNullable(rack));
    }

    /** A guess would give the host another number. */
    @Test
    void aScriptIsAskedByAddressAndItsFailureIsNoRack() throws IOException {
        assertThat(find("script", "w1", "192.0.2.1")).isEmpty();
        Path script = Files.writeString(directory.resolve("script"), "#!/bin/sh\n[ $1 = 192.0.2.1 ] && echo '/a '\n");
        assertThat(script.toFile().setExecutable(true)).isTrue();

        assertThat(find("script", "w1", "192.0.2.1")).contains("/a");
        assertThatThrownBy(() -> find("script", "w2", "192.0.2.2")).hasMessageContaining("FOREFLOW_RACK");
    }

    private Optional<String> find(String kind, String name, String address) {
        return HadoopRacks.find(
                key -> Optional.of(directory.resolve(kind).toString())
                        .filter(file -> key.equals("net.topology." + kind + ".file.name")),
                name,
                address);
    }
}
