package io.foreflow.lab.harness.cluster;

import io.foreflow.common.settings.Setting;
import io.foreflow.common.settings.Size;
import io.foreflow.lab.harness.launch.Jvm;
import io.foreflow.lab.shim.Shim;
import java.nio.file.Path;
import java.util.stream.Stream;

/** What makes a JVM a shuffle server of one emulated host: the product's hook, and beneath it the lab's shim. */
public record ServerOptions(
        @Setting("Where its hook meets the agent.") Path hooks,
        @Setting("The host's address.") String address,

        @Setting("Where it asks the host's emulated disks for bytes, on loopback.")
        int disksPort,

        @Setting("The send buffer of each connection, or 0 for the kernel to choose.")
        Size socketBuffer) {
    public String[] toJvm() {
        Path home = Jvm.home();
        return Stream.concat(
                        Shim.options(home.resolve("lab/shim/target/shim.jar"), address, disksPort, socketBuffer.bytes())
                                .stream(),
                        Stream.of(hook(hooks)))
                .toArray(String[]::new);
    }

    /** The option that loads the hook alone. */
    public static String hook(Path hooks) {
        return "-javaagent:" + Jvm.home().resolve("agent/foreflow-hook.jar") + "=" + hooks;
    }
}
