package io.tierstream.protocol.model;

import io.tierstream.protocol.codec.RecordCodec;
import java.util.Objects;

/**
 * A build of tierstream. A feature level is a format version whose features the cluster may use.
 *
 * @param version the release and the commit, such as {@code 0.3.0+1a2b3c4d}
 * @param maxFeatureLevel the highest level that the build supports
 */
public record Release(String version, int maxFeatureLevel) {
    /** This build with a constant version, so that the messages of a simulation do not depend on the commit. */
    public static final Release UNNAMED = new Release("(not packaged)", RecordCodec.FORMAT_VERSION);

    public static final Release CURRENT = new Release(
            Objects.requireNonNullElse(Release.class.getPackage().getImplementationVersion(), UNNAMED.version),
            RecordCodec.FORMAT_VERSION);

    /** Stands for a node that last registered before format version 4. */
    static final Release UNKNOWN = new Release("(before format 4)", 0);

    /** Explains why a node of this build cannot run in a cluster at {@code featureLevel}. */
    public String describeMismatch(int featureLevel) {
        return "the cluster has been finalized at featureLevel=%d, but version=%s supports only levels up to %d; upgrade this node"
                .formatted(featureLevel, version, maxFeatureLevel);
    }
}
