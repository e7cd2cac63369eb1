package io.foreflow.common.model;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.foreflow.common.BadInputException;
import io.foreflow.common.settings.SettingsFile;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TopologyTest {
    @Test
    void anAddressIsSpelledAsASocketSpellsIt() {
        assertThat(hostAt("2001:DB8::a").address()).isEqualTo("2001:db8:0:0:0:0:0:a");
    }

    @ParameterizedTest
    @ValueSource(strings = {"worker0.example.com", "192.0.2.256", "192.0.2.10:7337"})
    void whatNoConnectionCouldComeFromIsRefused(String address) {
        assertThatThrownBy(() -> hostAt(address))
                .isInstanceOf(BadInputException.class)
                .hasMessageContaining("'" + address + "' is not an IP address");
    }

    @Test
    void aNameIsUsedOnce() {
        String host = "{name: a, rack: 0, address: 192.0.2.10}";
        assertThatThrownBy(() ->
                        SettingsFile.parse("{uplink: 1GB/s, hosts: [" + host + ", " + host + "]}", Topology.class))
                .hasMessageContaining("two hosts are named 'a'");
    }

    private static Topology.Host hostAt(String address) {
        return SettingsFile.parse("{name: a, rack: 0, address: '" + address + "'}", Topology.Host.class);
    }
}
