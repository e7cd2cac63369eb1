package io.foreflow.lab.harness.hedera;

import io.foreflow.common.settings.Address;
import io.foreflow.common.settings.Setting;
import io.foreflow.common.settings.Size;
import java.nio.file.Path;
import java.util.List;

/** The Hedera baseline's scheduler, on one machine with its leaves. */
public record HederaConfig(
        @Setting("The topology file.") Path topology,

        @Setting("Each leaf's flow_port, in order.") List<Address> leaves,

        @Setting("The bytes after which a flow is large.") Size large,

        @Setting("Where to answer /health.") Address status) {}
