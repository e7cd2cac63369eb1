package io.foreflow.agent.disks;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.foreflow.agent.session.FakeTimers;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

class ShutDownFileSystemTest {
    private static final String SCRIPT = """
            set -e
            truncate -s 16M image && mkfs.ext4 -q -F -N 32 image && mkdir disk && mount -n -o loop image disk
            echo mounted && read order
            %s
            echo down && read order
            """;

    /** The number is that of EXT4_IOC_SHUTDOWN. */
    @Test
    void diskWhoseExt4HasShutDownIsNamedDead(@TempDir Path home) throws IOException {
        String fault =
                "python3 -c 'import fcntl, os; fcntl.ioctl(os.open(\"disk\", os.O_RDONLY), 0x8004587d, bytes(4))'";

        assertThat(problemAfter(fault, home)).get().asString().endsWith("(sda) is dead");
    }

    @Test
    @ExpectedToFail(value = "only the hooks try to write", withExceptions = AssertionError.class)
    void diskThatIsReadOnlyIsNamed(@TempDir Path home) throws IOException {
        assertThat(problemAfter("mount -n -o remount,ro disk", home)).isPresent();
    }

    @Test
    @ExpectedToFail(value = "only the hooks try to write", withExceptions = AssertionError.class)
    void diskThatIsOutOfInodesIsNamed(@TempDir Path home) throws IOException {
        assertThat(problemAfter("(cd disk; touch $(seq 100) 2>/dev/null || true)", home))
                .isPresent();
    }

    private static Optional<String> problemAfter(String fault, Path home) throws IOException {
        Process holder = new ProcessBuilder("unshare", "-m", "sh", "-c", SCRIPT.formatted(fault))
                .directory(home.toFile())
                .start();
        try {
            assumeTrue("mounted".equals(holder.inputReader().readLine()), "it takes root");
            FakeTimers timers = new FakeTimers();
            FakeDisk disk = new FakeDisk("sda");
            Path directory = Path.of("/proc/" + holder.pid() + "/root" + home + "/disk");
            DiskMonitor monitor = FakeDisk.monitorOf(List.of(directory), List.of(), timers);
            disk.queue = 0;
            monitor.start(path -> List.of(disk));
            timers.passMillis(6000);
            assertThat(monitor.problem()).isEmpty();

            holder.outputWriter().append('\n').flush();
            assertThat(holder.inputReader().readLine()).isEqualTo("down");
            timers.passMillis(6000);
            return monitor.problem();
        } finally {
            holder.destroy();
        }
    }
}
