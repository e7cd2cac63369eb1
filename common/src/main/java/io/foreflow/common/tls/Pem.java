package io.foreflow.common.tls;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.foreflow.common.BadInputException;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.StringReader;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.security.cert.CertificateFactory;
import java.security.cert.X509CRL;
import java.security.cert.X509Certificate;
import java.security.spec.InvalidKeySpecException;
import java.security.spec.PKCS8EncodedKeySpec;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.bouncycastle.openssl.PEMKeyPair;
import org.bouncycastle.openssl.PEMParser;
import org.bouncycastle.openssl.jcajce.JcaPEMWriter;

/** A PEM file as it was at one moment. Reading uses only the JDK, since loading Bouncy Castle's signed jars would slow every node's start. */
public record Pem(Path file, String text) {
    private static final Pattern BLOCK = Pattern.compile("-----BEGIN ([A-Z0-9 ]+)-----([^-]*)-----END \\1-----");
    private static final Pattern COUNT = Pattern.compile("# Foreflow: (\\d{1,6}) block\\(s\\) follow");

    @FunctionalInterface
    private interface Decoder<T> {
        T decode(byte[] content) throws GeneralSecurityException;
    }

    /** Refuses half a copy, which could lack an authority or the list of those that are shut out. */
    public static Pem read(Path file) throws IOException {
        // PEM is ASCII, to which UTF-16 only adds zeros.
        String text = textOf(file).replace("\0", "");
        String outsideBlocks = BLOCK.matcher(text).replaceAll("");
        if (outsideBlocks.contains("-----BEGIN")
                || outsideBlocks.matches("(?s)(.*\\n)?-{1,5}(B|BE|BEG|BEGI)?")
                || COUNT.matcher(text)
                        .results()
                        .anyMatch(count -> BLOCK.matcher(text.substring(count.end()))
                                        .results()
                                        .count()
                                < Integer.parseInt(count.group(1)))) {
            throw new BadInputException(file + " is cut short");
        }
        return new Pem(file, text);
    }

    public static String textOf(Path file) throws IOException {
        return Files.readString(file, ISO_8859_1);
    }

    /** Never empty. */
    public List<X509Certificate> certificates() {
        List<X509Certificate> found = decode("CERTIFICATE", content -> (X509Certificate)
                CertificateFactory.getInstance("X.509").generateCertificate(new ByteArrayInputStream(content)));
        if (found.isEmpty()) {
            throw new BadInputException(file + " holds no certificate in PEM");
        }
        return found;
    }

    public List<X509CRL> revocations() {
        return decode("X509 CRL", content ->
                (X509CRL) CertificateFactory.getInstance("X.509").generateCRL(new ByteArrayInputStream(content)));
    }

    /** Helm and older OpenSSL write forms that only Bouncy Castle reads. */
    public PrivateKey key() throws IOException {
        List<PrivateKey> keys = decode("PRIVATE KEY", Pem::decodeKey);
        if (!keys.isEmpty()) {
            return keys.get(0);
        }
        try (PEMParser blocks = new PEMParser(new StringReader(text))) {
            for (Object block = blocks.readObject(); block != null; block = blocks.readObject()) {
                if (block instanceof PEMKeyPair pair) {
                    return new Pem(
                                    file,
                                    block(
                                            "PRIVATE KEY",
                                            pair.getPrivateKeyInfo().getEncoded()))
                            .key();
                }
            }
        }
        throw new BadInputException(file + " is not a private key in PKCS #8 PEM");
    }

    PublicKey publicKey() {
        return decode("PUBLIC KEY", NodeKey::decode).stream()
                .findFirst()
                .orElseThrow(() -> new BadInputException(file + " is not a key that a node has made"));
    }

    static String block(String label, byte[] content) {
        return "-----BEGIN %1$s-----\n%2$s\n-----END %1$s-----\n"
                .formatted(label, Base64.getMimeEncoder(64, new byte[] {'\n'}).encodeToString(content));
    }

    /** With a first line that says how many blocks follow, so that a cut between two of them shows. */
    public static String formatCounted(List<?> contents) throws IOException {
        return "# Foreflow: " + contents.size() + " block(s) follow\n" + format(contents);
    }

    public static String format(List<?> contents) throws IOException {
        StringWriter text = new StringWriter();
        try (JcaPEMWriter pem = new JcaPEMWriter(text)) {
            for (Object content : contents) {
                pem.writeObject(content);
            }
        }
        return text.toString();
    }

    private static PrivateKey decodeKey(byte[] content) throws GeneralSecurityException {
        InvalidKeySpecException refusal = new InvalidKeySpecException("not an EC, RSA or EdDSA key");
        for (String algorithm : List.of("EC", "RSA", "EdDSA")) {
            try {
                return KeyFactory.getInstance(algorithm).generatePrivate(new PKCS8EncodedKeySpec(content));
            } catch (InvalidKeySpecException e) {
                refusal.addSuppressed(e);
            }
        }
        throw refusal;
    }

    private <T> List<T> decode(String label, Decoder<T> decoder) {
        List<T> found = new ArrayList<>();
        for (Matcher block = BLOCK.matcher(text); block.find(); ) {
            try {
                if (block.group(1).equals(label)) {
                    found.add(decoder.decode(Base64.getMimeDecoder().decode(block.group(2))));
                }
            } catch (GeneralSecurityException | IllegalArgumentException e) {
                throw new BadInputException(file + " is damaged: " + e.getMessage(), e);
            }
        }
        return found;
    }
}
