package io.foreflow.protocol.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.foreflow.common.net.Network;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.UUID;

/** Where a node's key is kept: which directory, under which running kernel. See {@code Machine} in session.proto. */
final class Home {
    private Home() {}

    /** It blocks. */
    static long of(Network network) {
        return network.certificates()
                .map(own -> digestOf(own.files().key().toAbsolutePath().resolveSibling("")))
                .orElse(0L);
    }

    private static long digestOf(Path directory) {
        try {
            String place = Files.readAllLines(Path.of("/proc/sys/kernel/random/boot_id"))
                            .get(0)
                    + Files.readAttributes(directory, BasicFileAttributes.class).fileKey();
            return UUID.nameUUIDFromBytes(place.getBytes(UTF_8)).getLeastSignificantBits();
        } catch (IOException unknown) {
            // Like no other, so that the address alone decides.
            return UUID.randomUUID().getLeastSignificantBits();
        }
    }
}
