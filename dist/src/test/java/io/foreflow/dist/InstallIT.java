package io.foreflow.dist;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Follows docs/install.md, word for word, on three hosts that are namespaces of this machine. */
class InstallIT {
    @TempDir
    Path work;

    @Test
    void fiveCommandsLeadFromTheArchiveToAManagedShuffleAndNoFileDiffersByHost() throws Exception {
        Namespaces namespaces = new Namespaces(work);
        namespaces.assumeAvailable();
        String page = Files.readString(Path.of("../docs/install.md"));
        List<String> commands = page.substring(0, page.indexOf("## More hosts"))
                .lines()
                .filter(line -> line.startsWith("    "))
                .toList();
        assertThat(commands).hasSize(5);
        Files.write(work.resolve("install.sh"), commands.subList(0, 4));
        Files.write(work.resolve("check.sh"), commands.subList(4, 5));
        String archive = System.getProperty("release") + ".tar.gz";
        Files.createSymbolicLink(
                work.resolve(archive), Path.of("target", archive).toAbsolutePath());
        namespaces.linkSpark();

        int status = namespaces.run("exec \"$RIGS/three-hosts/run.sh\"");

        assertThat(status).as(this::logs).isZero();
        assertThat(work.resolve("job.log"))
                .content()
                .contains("round right with 0 extra tasks")
                .doesNotContain("round wrong");
        for (String host : List.of("host1", "host2", "host3")) {
            assertThat(work.resolve("status.txt"))
                    .content()
                    .containsPattern(host + " +active +\\S+ +1 +\\S+ +[\\d.]+ ?MB +- +ok");
            assertThat(settingsOf(host)).hasSize(5).isEqualTo(settingsOf("host1"));
            assertThat(work.resolve(host + "/opt/spark/conf/spark-env.sh"))
                    .content()
                    .containsOnlyOnce("SPARK_WORKER_OPTS:-} -javaagent:/opt/foreflow/");
        }
        assertThat(Files.readAllLines(work.resolve("memory.txt")))
                .as("each controller's memory")
                .hasSize(3)
                .allMatch(line -> Long.parseLong(line.replaceAll("\\D", "")) * 1024 < 1_000_000_000L);
    }

    private Map<String, String> settingsOf(String host) throws IOException {
        return textsOf(work.resolve(host + "/etc/foreflow"), "*");
    }

    private String logs() {
        try {
            return textsOf(work, "*.{log,txt}").toString();
        } catch (IOException e) {
            return e.toString();
        }
    }

    private static Map<String, String> textsOf(Path directory, String glob) throws IOException {
        Map<String, String> texts = new TreeMap<>();
        try (DirectoryStream<Path> files = Files.newDirectoryStream(directory, glob)) {
            for (Path file : files) {
                texts.put(file.getFileName().toString(), Files.readString(file));
            }
        }
        return texts;
    }
}
