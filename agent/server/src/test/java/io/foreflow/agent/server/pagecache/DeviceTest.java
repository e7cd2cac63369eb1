package io.foreflow.agent.server.pagecache;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DeviceTest {
    @Test
    void theReadersOfABtrfsAreSeenOnAllOfItsDevices(@TempDir Path pools) throws IOException {
        describe(pools.resolve("own/devices/test1"), 0);
        describe(pools.resolve("own/devices/test2"), 1);
        describe(pools.resolve("other/devices/test3"), 0);

        Device pool = Device.poolOf(Path.of("/dev/test1"), pools);

        assertThat(pool.readBytes()).isEqualTo(2 * 8 * 512);
        assertThat(pool.mayBeReading()).isTrue();
        assertThat(Device.poolOf(Path.of("tank/spark"), pools)).isEqualTo(Device.UNKNOWN);
    }

    @Test
    void aFileSystemOnSomeOfTheHostsDevicesHasNoReaderWhileNoneOfThoseHas(@TempDir Path devices) throws IOException {
        describe(devices.resolve("test1"), 0);
        describe(devices.resolve("test2"), 0);
        Device layered = Device.anyOf(devices);
        assertThat(layered.isKnown()).isFalse();
        assertThat(layered.mayBeReading()).isFalse();

        describe(devices.resolve("test2"), 1);
        assertThat(layered.mayBeReading()).isTrue();
    }

    @Test
    void logicalVolumesOfOneDiskAreOneDevice(@TempDir Path sys) throws IOException {
        describe(sys.resolve("sda"), 0);
        describe(sys.resolve("sdb"), 0);

        assertThat(volume(sys, "dm-0", "sda")).isEqualTo(volume(sys, "dm-1", "sda"));
        assertThat(volume(sys, "dm-2", "sda", "sdb").spindles()).isEqualTo(2);
    }

    private static Device volume(Path sys, String name, String... disks) throws IOException {
        Path queue = Files.createDirectories(sys.resolve(name).resolve("queue"));
        Files.writeString(queue.resolve("max_segments"), "168");
        Files.writeString(queue.resolve("max_sectors_kb"), "1280");
        Path members = Files.createDirectories(queue.resolveSibling("slaves"));
        for (String disk : disks) {
            Files.createSymbolicLink(members.resolve(disk), sys.resolve(disk));
        }
        return Device.describedAt(sys.resolve(name));
    }

    @Test
    void aDeviceWithNoCountersMayAlwaysHaveAReadInFlight() {
        assertThat(Device.UNKNOWN.mayBeReading()).isTrue();
    }

    private static void describe(Path device, int readsInFlight) throws IOException {
        Files.writeString(Files.createDirectories(device).resolve("stat"), "1 0 8 0 0 0 0 0 0 0 0 0 0 0 0 0 0");
        Files.writeString(device.resolve("inflight"), readsInFlight + " 0");
    }
}
