package io.tierstream.server.objectstore;

import java.util.concurrent.CompletableFuture;
import software.amazon.awssdk.http.auth.aws.scheme.AwsV4AuthScheme;
import software.amazon.awssdk.http.auth.aws.signer.AwsV4HttpSigner;
import software.amazon.awssdk.http.auth.spi.signer.AsyncSignRequest;
import software.amazon.awssdk.http.auth.spi.signer.AsyncSignedRequest;
import software.amazon.awssdk.http.auth.spi.signer.SignRequest;
import software.amazon.awssdk.http.auth.spi.signer.SignedRequest;
import software.amazon.awssdk.identity.spi.AwsCredentialsIdentity;
import software.amazon.awssdk.identity.spi.IdentityProvider;
import software.amazon.awssdk.identity.spi.IdentityProviders;

/**
 * Signature Version 4 with {@code UNSIGNED-PAYLOAD} for every request of the asynchronous client.
 *
 * <p>On an {@code http} endpoint the SDK computes SHA-256 of the payload even if payload signing is disabled. This
 * scheme withholds the payload from the signer; the signed CRC32C header detects corruption instead.
 */
final class UnsignedPayloadAuthScheme implements AwsV4AuthScheme, AwsV4HttpSigner {
    private final AwsV4AuthScheme standardScheme = AwsV4AuthScheme.create();

    @Override
    public String schemeId() {
        return standardScheme.schemeId();
    }

    @Override
    public IdentityProvider<AwsCredentialsIdentity> identityProvider(IdentityProviders providers) {
        return standardScheme.identityProvider(providers);
    }

    @Override
    public AwsV4HttpSigner signer() {
        return this;
    }

    @Override
    public SignedRequest sign(SignRequest<? extends AwsCredentialsIdentity> request) {
        return standardScheme.signer().sign(request);
    }

    @Override
    public CompletableFuture<AsyncSignedRequest> signAsync(AsyncSignRequest<? extends AwsCredentialsIdentity> request) {
        return standardScheme
                .signer()
                .signAsync(request.toBuilder()
                        .payload(null)
                        .putProperty(PAYLOAD_SIGNING_ENABLED, false)
                        .build())
                .thenApply(signed -> signed.toBuilder()
                        .payload(request.payload().orElse(null))
                        .build());
    }
}
