package io.tierstream.protocol.model;

import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.security.SecureRandom;
import java.util.HexFormat;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * A bearer credential, written as {@code ts1.ID.SECRET}. The cluster stores only the hash of the secret, which needs no
 * salt or stretching because it has 256 random bits. {@link #toString} and error messages omit the secret.
 */
public record Token(long tokenId, String secret) {
    private static final int SECRET_BYTES = 32;
    private static final Pattern TEXT = Pattern.compile("ts1\\.([0-9]{1,18})\\.([0-9a-f]{64})");

    /** Parses {@code text}, ignoring surrounding white space and a byte order mark, or throws {@code UNAUTHENTICATED}. */
    public static Token parse(String text) {
        Matcher matcher = TEXT.matcher(text.replace("\uFEFF", "").strip());
        if (!matcher.matches()) {
            throw new TierstreamException(ErrorCode.UNAUTHENTICATED, "the token does not have the form ts1.ID.SECRET");
        }
        return new Token(Long.parseLong(matcher.group(1)), matcher.group(2));
    }

    public static String generateSecret() {
        byte[] bytes = new byte[SECRET_BYTES];
        new SecureRandom().nextBytes(bytes);
        return HexFormat.of().formatHex(bytes);
    }

    public static Bytes hashSecret(String secret) {
        try {
            return Bytes.wrap(MessageDigest.getInstance("SHA-256").digest(secret.getBytes(StandardCharsets.UTF_8)));
        } catch (NoSuchAlgorithmException exception) {
            throw new IllegalStateException(exception);
        }
    }

    /** Returns the whole token, secret included. */
    public String formatWithSecret() {
        return "ts1." + tokenId + "." + secret;
    }

    @Override
    public String toString() {
        return "Token[tokenId=" + tokenId + "]";
    }
}
