package io.foreflow.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.foreflow.common.authority.Authority;
import io.foreflow.common.model.NodeId;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BadInputTest {
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            simulate DIR/missing                          | missing: no such file
            simulate DIR/file/below                       | below:
            agent --config DIR                            | DIR:
            check DIR/missing                             | no such file
            certs DIR/file --out DIR/file                 | a file of that name is in the way
            certs DIR/file --out DIR/new --controllers 0  | --controllers must be at least 1
            bench emulation --each 0s                     | --each must be at least 1ms
            down --state DIR/file                         | is not a directory
            controller --check --config DIR/file          | spines
            agent --check --config DIR/joins.yaml         | has none of spark-defaults.conf
            agent --check-here --config DIR/site.yaml     | cannot join without DIR/host.pem
            controller --check-here --config DIR/far.yaml | replica.id
            mode observe --config DIR/joins.yaml --certs DIR | give --all or --host
            night --controllers 0.0.0.0                 | 0.0.0.0:7602 is not a loopback address, so give --certs
            night --config DIR/joins.yaml                 | 0.0.0.0:7602 is not a loopback address, so give --certs
            """)
    void endsWithOneLineThatNamesTheCause(String line, String cause, @TempDir Path directory) throws IOException {
        Files.writeString(
                directory.resolve("file"),
                "{spines: 1, nic: 1Gbit/s, uplink: 1Gbit/s, hosts: [{name: a, address: 127.0.0.1, rack: 0}]}");
        Files.writeString(
                directory.resolve("joins.yaml"),
                "{join: {token: file}, controllers: ['0.0.0.0:7600'], framework_conf: ., state: state, status: 7612}");
        Files.writeString(
                directory.resolve("site.yaml"),
                "{join: {site: {authority: file, certificate: host.pem, key: file}}, controllers: [7600], framework: {disks: [.]}, state: state}");
        Files.writeString(
                directory.resolve("far.yaml"),
                "{topology: file, listen: 7600, replica: {peers: [7601, 7611, 7621], directory: log}}");
        Authority.in(directory).issue(NodeId.OPERATOR);
        String[] args = Arrays.stream(line.split(" "))
                .map(word -> word.replace("DIR", directory.toString()))
                .toArray(String[]::new);
        StringWriter errors = new StringWriter();

        int status = Main.commandLine(args).setErr(new PrintWriter(errors)).execute(args);

        assertThat(status).isEqualTo(2);
        assertThat(errors.toString())
                .hasLineCount(1)
                .contains(cause.replace("DIR", directory.toString()))
                .doesNotContain("Exception");
    }
}
