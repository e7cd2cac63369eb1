package io.foreflow.common.net;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.foreflow.common.BadInputException;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.PrivateKey;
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
import org.bouncycastle.openssl.jcajce.JcaPEMWriter;

/** PEM files. Reading uses only the JDK, since loading Bouncy Castle's signed jars would slow every node's start. */
final class Pem {
    private static final Pattern BLOCK = Pattern.compile("-----BEGIN ([A-Z0-9 ]+)-----([^-]*)-----END \\1-----");

    @FunctionalInterface
    private interface Decoder<T> {
        T decode(byte[] content) throws GeneralSecurityException;
    }

    private Pem() {}

    /** Never empty. */
    static List<X509Certificate> certificates(Path file) throws IOException {
        List<X509Certificate> found = read(file, "CERTIFICATE", content -> (X509Certificate)
                CertificateFactory.getInstance("X.509").generateCertificate(new ByteArrayInputStream(content)));
        if (found.isEmpty()) {
            throw new BadInputException(file + " holds no certificate in PEM");
        }
        return found;
    }

    static List<X509CRL> revocations(Path file) throws IOException {
        return read(file, "X509 CRL", content ->
                (X509CRL) CertificateFactory.getInstance("X.509").generateCRL(new ByteArrayInputStream(content)));
    }

    static PrivateKey key(Path file) throws IOException {
        return read(file, "PRIVATE KEY", Pem::decodeKey).stream()
                .findFirst()
                .orElseThrow(() -> new BadInputException(file + " is not a private key in PKCS #8 PEM"));
    }

    static String format(List<?> contents) throws IOException {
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

    private static <T> List<T> read(Path file, String label, Decoder<T> decoder) throws IOException {
        String text = Files.readString(file, ISO_8859_1);
        // Half a copy could lack an authority, or the list of those that are shut out.
        if (text.lastIndexOf("-----BEGIN ") > text.lastIndexOf("-----END ")) {
            throw new BadInputException(file + " is cut short");
        }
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
