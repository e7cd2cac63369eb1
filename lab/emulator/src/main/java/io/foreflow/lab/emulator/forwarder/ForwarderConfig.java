package io.foreflow.lab.emulator.forwarder;

import io.foreflow.agent.proxy.GatewayConfig;
import io.foreflow.common.net.TlsFiles;
import io.foreflow.common.settings.Address;
import io.foreflow.common.settings.Setting;
import java.nio.file.Path;
import java.util.Optional;

/** A lab host that has no agent. Its keys are a subset of the agent's. */
public record ForwarderConfig(
        @Setting(value = "This host's number in the topology.", max = 65535)
        int host,

        @Setting("The topology file.") Path topology,

        @Setting("Where connections come from and go to.") GatewayConfig gateway,

        @Setting("Certificates, for a leaf on another machine.")
        Optional<TlsFiles> tls,

        @Setting("A directory to record this node's history in.")
        Optional<Path> history,

        @Setting("Where to serve metrics and health.") Optional<Address> status) {}
