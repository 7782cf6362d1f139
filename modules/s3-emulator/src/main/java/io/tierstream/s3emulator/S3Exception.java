package io.tierstream.s3emulator;

/** A request failure that is reported to the client as an S3 error document. */
final class S3Exception extends RuntimeException {
    private final S3Error error;
    private final String message;

    S3Exception(S3Error error, String message) {
        super(message, null, false, false);
        this.error = error;
        this.message = message;
    }

    /** Writes the code and the message into the current element of {@code xml}. */
    XmlWriter writeTo(XmlWriter xml) {
        return xml.addElement("Code", error.getCode()).addElement("Message", message);
    }

    Response toResponse() {
        return writeTo(new XmlWriter("Error")).toResponse(error.getStatus());
    }
}
