package io.foreflow.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class UnusableTempTest {
    /** A file stands in for a noexec directory, which only root could mount. */
    @ParameterizedTest
    @CsvSource({"zstd, 28b52ffd04581100007b0a", "snappy, 82534e415050590000000001000000010000000402047b0a"})
    void importSaysWhyItCannotUnpackALog(String codec, String hex, @TempDir Path directory) throws Exception {
        Path log = Files.write(directory.resolve("log"), HexFormat.of().parseHex(hex));
        Path temp = Files.createFile(directory.resolve("temp"));
        ProcessBuilder command = new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Djava.io.tmpdir=" + temp,
                "-Djava.library.path=" + directory,
                Main.class.getName(),
                "import",
                log.toString());
        command.environment().put("CLASSPATH", System.getProperty("java.class.path"));
        Process process = command.redirectErrorStream(true).start();

        assertThat(new String(process.getInputStream().readAllBytes(), UTF_8))
                .contains("the library for " + codec + " did not load", temp.toString(), "noexec");
        assertThat(process.waitFor()).isEqualTo(2);
    }
}
