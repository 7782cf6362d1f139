package io.tierstream.chunk;

import io.netty.buffer.ByteBuf;
import io.tierstream.protocol.model.Slice;
import java.util.List;

/**
 * A complete Parquet file and the location of its slices.
 *
 * @param content owned by the receiver, who releases it. A large chunk is a composite buffer.
 * @param slices one for each input, in input order
 */
public record EncodedChunk(ByteBuf content, List<Slice> slices) {}
