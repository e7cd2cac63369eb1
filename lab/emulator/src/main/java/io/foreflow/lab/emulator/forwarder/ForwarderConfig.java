package io.foreflow.lab.emulator.forwarder;

import io.foreflow.common.settings.Address;
import io.foreflow.common.settings.Setting;
import io.foreflow.common.settings.Size;
import java.util.List;

/** One host's way into the emulated fabric. */
public record ForwarderConfig(
        @Setting("This host's leaf switch.") Address leaf,

        @Setting("The ports that are carried. Each host's servers listen on them at its address in the topology.")
        List<Integer> ports,

        @Setting("The address at which this host's clients reach each host, in order. Its own is not carried.")
        List<String> routes,

        @Setting(value = "The most bytes in one chunk, or in one read.", min = 256, max = 1000000)
        Size chunk,

        @Setting(value = "The most bytes that one connection has in the fabric, each way.", min = 256, max = 1 << 30)
        Size window,

        @Setting(value = "The kernel's buffers on its connections.", min = 1, max = 1 << 30)
        Size socketBuffer,

        @Setting("The size from which switches count a block as large.")
        Size largeBlock,

        @Setting(value = "Whether a flow that is much slower than the others gets a new hash.", byDefault = "false")
        boolean rehashSlowFlows) {}
