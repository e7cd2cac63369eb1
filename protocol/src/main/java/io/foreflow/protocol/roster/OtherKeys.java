package io.foreflow.protocol.roster;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import io.foreflow.common.tls.NodeKey;
import io.foreflow.wire.roster.Claim;
import io.foreflow.wire.roster.Member;
import io.foreflow.wire.roster.OtherKey;
import java.util.List;
import java.util.stream.Stream;

/**
 * The keys that a machine has kept from its earlier names, or from the image that it was made from. It shows them to the leader, so
 * that they can be shut out with it.
 */
public record OtherKeys(List<NodeKey> keys) {
    private static final int LISTED_MAX = 16;

    /** Those that are listed already, and those that the claim proves. */
    public static List<ByteString> digestsAfter(Claim claim, List<ByteString> listed) {
        Stream<ByteString> proven = claim.getOtherKeysList().stream()
                .limit(LISTED_MAX)
                .flatMap(other -> NodeKey.findSigner(
                        other.getPublicKey().toByteArray(),
                        statement(claim.getName()),
                        other.getSignature().toByteArray())
                        .stream())
                .map(Roster::digestOf);
        return Stream.concat(listed.stream(), proven)
                .distinct()
                .limit(LISTED_MAX)
                .toList();
    }

    /**
     * Proves those that the host's entry lacks, and has room for. A host whose copy of the roster has a shut-out has served since
     * then, so it leaves out that key, which would mark it as the machine that was lost.
     */
    List<OtherKey> prove(String name, List<ByteString> listed, Roster copy) {
        return keys.stream()
                .filter(key -> !listed.contains(Roster.digestOf(key.publicKey())))
                .filter(key -> copy.holderOf(key.publicKey())
                        .filter(holder -> holder.getState() == Member.State.SHUT_OUT)
                        .isEmpty())
                .limit(Math.max(0, LISTED_MAX - listed.size()))
                .map(key -> OtherKey.newBuilder()
                        .setPublicKey(ByteString.copyFrom(key.publicKey().getEncoded()))
                        .setSignature(ByteString.copyFrom(key.sign(statement(name))))
                        .build())
                .toList();
    }

    /** No name has a space, so this cannot pass for a claim. */
    private static byte[] statement(String name) {
        return ("held by " + name).getBytes(UTF_8);
    }
}
