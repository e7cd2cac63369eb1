package io.foreflow.dist;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import org.junit.jupiter.api.Test;

class ReleaseIT {
    private final String release = System.getProperty("release");

    /** The archive unpacks into a directory of this name, beside the release that runs. */
    @Test
    void hasAVersionThatNoEarlierReleaseHad() {
        assertThat(release).startsWith("foreflow-").isNotEqualTo("foreflow-0.1.0");
    }

    /** Root unpacks it and others run it. A directory that has no entry is made by root's umask. */
    @Test
    void everyFileAndDirectoryHasAnEntryThatAnyoneMayRead() throws Exception {
        Process tar = new ProcessBuilder("tar", "tvzf", "target/" + release + ".tar.gz").start();
        Map<Path, String> modes = new HashMap<>();
        new String(tar.getInputStream().readAllBytes(), UTF_8)
                .lines()
                .forEach(line -> modes.put(Path.of(line.substring(line.indexOf(release))), line.substring(0, 10)));
        assertThat(tar.waitFor()).isZero();

        assertThat(modes.values()).containsOnly("drwxr-xr-x", "-rwxr-xr-x", "-rw-r--r--");
        assertThat(modes.keySet().stream()
                        .filter(path -> path.getNameCount() > 1)
                        .map(Path::getParent)
                        .distinct())
                .allSatisfy(directory -> assertThat(modes.get(directory))
                        .as(directory.toString())
                        .isEqualTo("drwxr-xr-x"));
    }
}
