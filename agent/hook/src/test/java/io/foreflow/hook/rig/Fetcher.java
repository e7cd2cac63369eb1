package io.foreflow.hook.rig;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.Socket;
import java.security.GeneralSecurityException;
import java.util.Arrays;
import java.util.Base64;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;

/** One connection to a ShuffleHandler, on which a test sees each byte. */
public final class Fetcher implements AutoCloseable {
    public final Socket socket;
    public final DataInputStream in;
    private String userAgent = "Java/17";

    Fetcher(Socket socket) throws IOException {
        this.socket = socket;
        socket.setSoTimeout(60_000);
        in = new DataInputStream(new BufferedInputStream(socket.getInputStream()));
    }

    public Fetcher calling(String itself) {
        userAgent = itself;
        return this;
    }

    /** Returns once the server has accepted the request. */
    public Fetcher ask(MapOutputs outputs) throws Exception {
        send(outputs);
        assertThat(head()).startsWith("HTTP/1.1 200");
        return this;
    }

    public void send(MapOutputs outputs) throws Exception {
        send(outputs, MapOutputs.SECRET);
    }

    public void send(MapOutputs outputs, String secret) throws IOException, GeneralSecurityException {
        Mac mac = Mac.getInstance("HmacSHA1");
        mac.init(new SecretKeySpec(secret.getBytes(UTF_8), "HmacSHA1"));
        byte[] hash = mac.doFinal((socket.getPort() + outputs.target()).getBytes(UTF_8));
        socket.getOutputStream()
                .write("GET %s HTTP/1.1\r\nuser-agent: %s\r\nUrlHash: %s\r\nname: mapreduce\r\nversion: 1.0.0\r\n\r\n"
                        .formatted(
                                outputs.target(), userAgent, Base64.getEncoder().encodeToString(hash))
                        .getBytes(UTF_8));
    }

    public String head() throws IOException {
        StringBuilder head = new StringBuilder();
        while (head.indexOf("\r\n\r\n") < 0) {
            head.append((char) in.readUnsignedByte());
        }
        return head.toString();
    }

    /** Reads these maps, and checks every byte. */
    public void expect(MapOutputs outputs, int firstMap, int endMap) throws IOException {
        for (int map = firstMap; map < endMap; map++) {
            byte[] expected = outputs.segment(map);
            assertThat(Arrays.mismatch(in.readNBytes(expected.length), expected))
                    .as("the first wrong byte of map %d", map)
                    .isNegative();
        }
    }

    public void expect(MapOutputs outputs) throws IOException {
        expect(outputs, 0, outputs.maps());
    }

    @Override
    public void close() throws IOException {
        socket.close();
    }
}
