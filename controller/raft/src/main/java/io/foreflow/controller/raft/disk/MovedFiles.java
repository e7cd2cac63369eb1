package io.foreflow.controller.raft.disk;

import io.foreflow.common.settings.Address;
import io.foreflow.wire.replica.Ballot;
import io.foreflow.wire.replica.Move;
import java.io.IOException;
import java.nio.file.Files;
import java.util.List;

/**
 * Migrates the files {@code moved-N}, in which earlier releases kept replica N's configured address and its new one. They
 * are read into the ballot, and deleted once that is stored.
 */
record MovedFiles(Directory directory) {
    private static final String MOVED = "moved";

    Ballot readInto(Ballot ballot) throws IOException {
        Ballot.Builder migrated = ballot.toBuilder();
        for (long replica : directory.numbers(MOVED)) {
            List<String> lines = Files.readAllLines(directory.file(MOVED, replica));
            if (lines.size() == 2
                    && ballot.getMember().getMovesList().stream().noneMatch(move -> move.getReplica() == replica)) {
                migrated.getMemberBuilder()
                        .addMoves(Move.newBuilder()
                                .setReplica((int) replica)
                                .setNumber(1)
                                .addFormer(Address.parse(lines.get(0)).toString())
                                .setAddress(Address.parse(lines.get(1)).toString()));
            }
        }
        return migrated.build();
    }

    void delete() throws IOException {
        directory.deleteBelow(MOVED, Long.MAX_VALUE);
    }
}
