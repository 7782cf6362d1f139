package io.tierstream.server.security;

import io.netty.util.NetUtil;
import io.tierstream.protocol.model.ErrorCode;
import io.tierstream.protocol.model.TierstreamException;
import io.tierstream.protocol.model.Token;
import io.tierstream.protocol.model.TokenTable;
import java.io.IOException;
import java.io.StringWriter;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.PrivateKey;
import java.security.SecureRandom;
import java.security.spec.PKCS8EncodedKeySpec;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Date;
import java.util.HexFormat;
import java.util.List;
import java.util.regex.Pattern;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.ExtendedKeyUsage;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.asn1.x509.KeyPurposeId;
import org.bouncycastle.asn1.x509.KeyUsage;
import org.bouncycastle.cert.X509CertificateHolder;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.cert.jcajce.JcaX509ExtensionUtils;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.bouncycastle.util.io.pem.PemObject;
import org.bouncycastle.util.io.pem.PemReader;
import org.bouncycastle.util.io.pem.PemWriter;

/**
 * Generates the credentials of a cluster in one directory. Only the owner can read the files.
 *
 * <pre>
 * ca.pem, ca.key      the CA
 * admin.token         the first token, of principal admin
 * cluster.properties  copied to each node
 * nodes/HOST/         a {@link SecurityDirectory}
 * </pre>
 */
public record ClusterAuthority(Path directory) {
    private static final String CA_KEY_FILE = "ca.key";
    private static final Duration CA_VALIDITY = Duration.ofDays(3650);
    private static final Duration NODE_VALIDITY = Duration.ofDays(825);
    private static final Duration MAX_CLOCK_SKEW = Duration.ofDays(1);
    private static final Pattern HOST_NAME = Pattern.compile("(\\*\\.)?[A-Za-z0-9][A-Za-z0-9.-]{0,252}");

    public Path getCaFile() {
        return directory.resolve(SecurityDirectory.CA_FILE);
    }

    public Path getAdminTokenFile() {
        return directory.resolve("admin.token");
    }

    public Path getNodeDirectory(String host) {
        return directory.resolve("nodes").resolve(splitNames(host).getFirst());
    }

    /**
     * Generates the CA and the first token unless they exist, and then the directory of each host that has none. Further names
     * of a host follow it after {@code +}.
     */
    public void generateFiles(List<String> hosts) throws IOException {
        for (String host :
                hosts.stream().flatMap(names -> splitNames(names).stream()).toList()) {
            if (!isAddress(host) && !HOST_NAME.matcher(host).matches()) {
                throw new TierstreamException(
                        ErrorCode.INVALID_ARGUMENT, "host='%s' is not a host name or an IP address".formatted(host));
            }
        }
        try {
            if (Files.notExists(getCaFile())) {
                generateClusterFiles();
            }
            for (String host : hosts) {
                if (Files.notExists(getNodeDirectory(host))) {
                    generateNodeFiles(host);
                }
            }
        } catch (GeneralSecurityException | OperatorCreationException exception) {
            throw new IOException(
                    "cannot generate certificates in directory=%s: %s".formatted(directory, exception), exception);
        }
    }

    private void generateClusterFiles() throws IOException, GeneralSecurityException, OperatorCreationException {
        KeyPair keys = generateKeyPair();
        var name = new X500Name("CN=tierstream CA " + Long.toHexString(new SecureRandom().nextLong()));
        X509v3CertificateBuilder certificate = createBuilder(name, name, keys, CA_VALIDITY)
                .addExtension(Extension.basicConstraints, true, new BasicConstraints(0))
                .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.keyCertSign));
        Files.createDirectories(directory);
        writeKey(directory.resolve(CA_KEY_FILE), keys);
        generateAdminToken();
        writeCertificate(getCaFile(), certificate, keys.getPrivate());
    }

    private void generateAdminToken() throws IOException {
        var token = new Token(TokenTable.INITIAL_TOKEN_ID, Token.generateSecret());
        writeFile(getAdminTokenFile(), token.formatWithSecret() + "\n");
        writeFile(
                directory.resolve(SecurityDirectory.CLUSTER_FILE),
                String.join(
                        "\n",
                        SecurityDirectory.VERSION_PROPERTY + "=" + SecurityDirectory.FORMAT_VERSION,
                        SecurityDirectory.SLICE_KEY_PROPERTY + "=" + Token.generateSecret(),
                        SecurityDirectory.TOKEN_HASH_PROPERTY + "="
                                + HexFormat.of()
                                        .formatHex(
                                                Token.hashSecret(token.secret()).getArray()),
                        ""));
    }

    private void generateNodeFiles(String host)
            throws IOException, GeneralSecurityException, OperatorCreationException {
        var ca = new X509CertificateHolder(readPem(getCaFile()));
        PrivateKey caKey = KeyFactory.getInstance("EC")
                .generatePrivate(new PKCS8EncodedKeySpec(readPem(directory.resolve(CA_KEY_FILE))));
        KeyPair keys = generateKeyPair();
        List<GeneralName> names = new ArrayList<>();
        for (String name : splitNames(host)) {
            names.add(new GeneralName(isAddress(name) ? GeneralName.iPAddress : GeneralName.dNSName, name));
        }
        if (splitNames(host).contains("127.0.0.1")) {
            names.add(new GeneralName(GeneralName.dNSName, "localhost"));
        }
        X509v3CertificateBuilder certificate = createBuilder(
                        ca.getSubject(), new X500Name("CN=tierstream node"), keys, NODE_VALIDITY)
                .addExtension(
                        Extension.authorityKeyIdentifier,
                        false,
                        new JcaX509ExtensionUtils().createAuthorityKeyIdentifier(ca.getSubjectPublicKeyInfo()))
                .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.digitalSignature))
                .addExtension(Extension.extendedKeyUsage, false, new ExtendedKeyUsage(new KeyPurposeId[] {
                    KeyPurposeId.id_kp_serverAuth, KeyPurposeId.id_kp_clientAuth
                }))
                .addExtension(
                        Extension.subjectAlternativeName, false, new GeneralNames(names.toArray(GeneralName[]::new)));
        Path nodeDirectory = Files.createDirectories(getNodeDirectory(host));
        writeKey(nodeDirectory.resolve(SecurityDirectory.KEY_FILE), keys);
        writeCertificate(nodeDirectory.resolve(SecurityDirectory.CERTIFICATE_FILE), certificate, caKey);
        for (String name : List.of(SecurityDirectory.CA_FILE, SecurityDirectory.CLUSTER_FILE)) {
            writeFile(nodeDirectory.resolve(name), Files.readString(directory.resolve(name)));
        }
    }

    private static List<String> splitNames(String host) {
        return List.of(host.split("\\+", -1));
    }

    private static boolean isAddress(String host) {
        return NetUtil.isValidIpV4Address(host) || NetUtil.isValidIpV6Address(host);
    }

    private static KeyPair generateKeyPair() throws GeneralSecurityException {
        KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
        generator.initialize(256);
        return generator.generateKeyPair();
    }

    private static X509v3CertificateBuilder createBuilder(
            X500Name issuer, X500Name subject, KeyPair keys, Duration validity)
            throws IOException, GeneralSecurityException {
        Instant now = Instant.now();
        return new JcaX509v3CertificateBuilder(
                        issuer,
                        new BigInteger(127, new SecureRandom()),
                        Date.from(now.minus(MAX_CLOCK_SKEW)),
                        Date.from(now.plus(validity)),
                        subject,
                        keys.getPublic())
                .addExtension(
                        Extension.subjectKeyIdentifier,
                        false,
                        new JcaX509ExtensionUtils().createSubjectKeyIdentifier(keys.getPublic()));
    }

    private static void writeCertificate(Path file, X509v3CertificateBuilder certificate, PrivateKey caKey)
            throws IOException, OperatorCreationException {
        writePem(
                file,
                "CERTIFICATE",
                certificate
                        .build(new JcaContentSignerBuilder("SHA256withECDSA").build(caKey))
                        .getEncoded());
    }

    private static void writeKey(Path file, KeyPair keys) throws IOException {
        writePem(file, "PRIVATE KEY", keys.getPrivate().getEncoded());
    }

    private static void writePem(Path file, String type, byte[] content) throws IOException {
        var text = new StringWriter();
        try (var writer = new PemWriter(text)) {
            writer.writeObject(new PemObject(type, content));
        }
        writeFile(file, text.toString());
    }

    private static byte[] readPem(Path file) throws IOException {
        try (var reader = new PemReader(Files.newBufferedReader(file))) {
            PemObject object = reader.readPemObject();
            if (object == null) {
                throw new IOException("file=%s is not in PEM format".formatted(file));
            }
            return object.getContent();
        }
    }

    private static void writeFile(Path file, String text) throws IOException {
        Files.createFile(file, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
        Files.writeString(file, text, StandardOpenOption.WRITE, StandardOpenOption.SYNC);
    }
}
