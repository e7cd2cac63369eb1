package io.foreflow.common.tls;

import io.foreflow.common.BadInputException;
import io.foreflow.common.DurableFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.security.Signature;
import java.security.spec.X509EncodedKeySpec;
import java.util.Optional;
import org.slf4j.LoggerFactory;

/** A key that a node makes for itself, and that never leaves it. It takes only the JDK, so an agent loads no Bouncy Castle. */
public record NodeKey(PublicKey publicKey, PrivateKey privateKey) {
    public static NodeKey create() {
        try {
            KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
            generator.initialize(256);
            KeyPair pair = generator.generateKeyPair();
            return new NodeKey(pair.getPublic(), pair.getPrivate());
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("This JVM cannot make P-256 keys", e);
        }
    }

    /** Makes the file if it is missing. */
    public static NodeKey in(Path file) throws IOException {
        if (Files.notExists(file)) {
            create().writeTo(file);
        }
        Pem pem = Pem.read(file);
        return new NodeKey(pem.publicKey(), pem.key());
    }

    /** The same, but it also replaces a damaged file, as a power cut or a full disk leaves of a copy. */
    public static NodeKey inOrAnew(Path file) throws IOException {
        try {
            return in(file);
        } catch (BadInputException damage) {
            LoggerFactory.getLogger(NodeKey.class).warn("Making a new key, since {}", damage.getMessage());
            Files.delete(file);
            return in(file);
        }
    }

    /** The encoded public key, if it has signed the message. */
    public static Optional<PublicKey> findSigner(byte[] encoded, byte[] message, byte[] signature) {
        try {
            return Optional.of(decode(encoded)).filter(key -> hasSigned(key, message, signature));
        } catch (GeneralSecurityException e) {
            return Optional.empty();
        }
    }

    public void writeTo(Path file) throws IOException {
        DurableFile.write(file, privatePem() + Pem.block("PUBLIC KEY", publicKey.getEncoded()));
    }

    public byte[] sign(byte[] message) {
        try {
            Signature signer = Signature.getInstance(signatureFor(privateKey.getAlgorithm()));
            signer.initSign(privateKey);
            signer.update(message);
            return signer.sign();
        } catch (GeneralSecurityException e) {
            throw new BadInputException("cannot sign with a key of kind " + privateKey.getAlgorithm(), e);
        }
    }

    /** Whether its two halves belong together. */
    boolean fits() {
        return hasSigned(publicKey, new byte[0], sign(new byte[0]));
    }

    public String privatePem() {
        return Pem.block("PRIVATE KEY", privateKey.getEncoded());
    }

    static PublicKey decode(byte[] encoded) throws GeneralSecurityException {
        return KeyFactory.getInstance("EC").generatePublic(new X509EncodedKeySpec(encoded));
    }

    public static String signatureFor(String keyAlgorithm) {
        return switch (keyAlgorithm) {
            case "EC", "ECDSA" -> "SHA256withECDSA";
            case "RSA" -> "SHA256withRSA";
            default -> keyAlgorithm;
        };
    }

    public static boolean hasSigned(PublicKey key, byte[] message, byte[] signature) {
        try {
            Signature verifier = Signature.getInstance(signatureFor(key.getAlgorithm()));
            verifier.initVerify(key);
            verifier.update(message);
            return verifier.verify(signature);
        } catch (GeneralSecurityException e) {
            return false;
        }
    }
}
