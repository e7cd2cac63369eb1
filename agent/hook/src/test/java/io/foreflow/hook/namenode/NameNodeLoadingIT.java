package io.foreflow.hook.namenode;

import static io.foreflow.hook.namenode.Racks.patiently;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.tools.attach.VirtualMachine;
import io.foreflow.hook.protocol.ClusterAdvice;
import io.foreflow.hook.rig.Host;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** How the hook comes into a real NameNode, whose advice is to avoid the reader's own disk. */
@Timeout(300)
class NameNodeLoadingIT {
    private static final String READER = "127.0.1.1";
    private static final String OTHER = "127.0.1.2";

    @TempDir
    Path home;

    private Host host;
    private Racks racks;

    @BeforeEach
    void makeHost() {
        host = new Host(home);
    }

    @AfterEach
    void stop() throws Exception {
        host.close();
    }

    private void start() throws Exception {
        racks = new Racks(host, home, 1, 2).start("DISK");
        racks.write(READER, "/table", 1, 2);
        patiently().until(() -> racks.locate(READER, "/table").get(0).size() == 2);
        host.own(new Adviser(host.hookDirectory()))
                .advise(new ClusterAdvice.Builder()
                        .steer(true, true)
                        .disk(ClusterAdvice.key(racks.host(READER).disks().get(0)), 0, ClusterAdvice.MILLIS_MAX)
                        .build());
    }

    private List<String> servers() throws IOException {
        return racks.read(READER, "/table");
    }

    @Test
    void aRunningNameNodeTakesTheHookWithNoRestart() throws Exception {
        host.hooked(false);
        start();
        assertThat(servers()).containsExactly(READER);
        VirtualMachine nameNode =
                VirtualMachine.attach("" + racks.nameNodes.get(0).pid());
        nameNode.loadAgent(Host.JAR.toString(), host.hookDirectory().toString());
        nameNode.detach();
        patiently().until(() -> servers().equals(List.of(OTHER)));
        racks.write(READER, "/later", 1, 2);
    }

    /** A DataNode loads the placement policy's class too. */
    @Test
    void onlyANameNodeHasAThreadThatReadsAdvice() throws Exception {
        start();
        assertThat(racks.nameNodes.get(0).threadNames()).contains("foreflow-hook-a");
        assertThat(racks.startHookedDataNode().threadNames())
                .contains("foreflow-hook")
                .doesNotContain("foreflow-hook-a");
    }

    @Test
    void aNameNodeOfAnUnknownVersionIsLeftAloneAndTheAgentHearsWhy() throws Exception {
        Path build = Files.createDirectories(home.resolve("META-INF/maven/org.apache.hadoop/hadoop-hdfs"));
        Files.writeString(build.resolve("pom.properties"), "version=3.6.0");
        start();
        assertThat(host.agent().awaitHeard("stoodAside", 1).get(0).fields().toString())
                .contains(ClusterAdvice.FRAMEWORK, "3.6.0");
        assertThat(servers()).containsExactly(READER);
    }
}
