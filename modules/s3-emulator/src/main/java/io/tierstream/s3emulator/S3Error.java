package io.tierstream.s3emulator;

import io.netty.handler.codec.http.HttpResponseStatus;

/** The S3 error codes that the emulator returns, each with its HTTP status. */
enum S3Error {
    BAD_DIGEST("BadDigest", 400),
    ENTITY_TOO_SMALL("EntityTooSmall", 400),
    INCOMPLETE_BODY("IncompleteBody", 400),
    INVALID_ARGUMENT("InvalidArgument", 400),
    INVALID_BUCKET_NAME("InvalidBucketName", 400),
    INVALID_PART("InvalidPart", 400),
    INVALID_REQUEST("InvalidRequest", 400),
    MALFORMED_XML("MalformedXML", 400),
    NO_SUCH_BUCKET("NoSuchBucket", 404),
    NO_SUCH_KEY("NoSuchKey", 404),
    NO_SUCH_UPLOAD("NoSuchUpload", 404),
    PRECONDITION_FAILED("PreconditionFailed", 412),
    INVALID_RANGE("InvalidRange", 416),
    INTERNAL_ERROR("InternalError", 500),
    NOT_IMPLEMENTED("NotImplemented", 501),
    SLOW_DOWN("SlowDown", 503);

    private final String code;
    private final int statusCode;

    S3Error(String code, int statusCode) {
        this.code = code;
        this.statusCode = statusCode;
    }

    String getCode() {
        return code;
    }

    HttpResponseStatus getStatus() {
        return HttpResponseStatus.valueOf(statusCode);
    }
}
