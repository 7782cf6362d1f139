package io.tierstream.http;

import io.netty.buffer.ByteBuf;
import io.tierstream.client.GroupStart;
import io.tierstream.protocol.model.Right;
import io.tierstream.text.JsonReports;
import java.util.List;

/** Receives a cut in a body, where it can be longer than in a request line, and passes the request to a {@link ReadHandler}. */
final class CutReadHandler implements RequestHandler {
    private final Exchange exchange;
    private final Parameters parameters;
    private final RequestBody body;

    CutReadHandler(Exchange exchange, Parameters parameters) {
        this.exchange = exchange;
        this.parameters = parameters;
        this.body = new RequestBody(exchange, Route.READ_FROM_CUT);
    }

    void start() {
        exchange.checkRight(Right.READ, parameters.getStreamName());
        exchange.setHandler(this);
        exchange.resumeInput();
    }

    @Override
    public void onContent(ByteBuf content, boolean last) {
        if (body.addContent(content, last)) {
            GroupStart.Cut cut = body.parseJson(List.of(JsonReports.CUT_FIELD))
                    .getValue(JsonReports.CUT_FIELD, Parameters::parseCut);
            body.release();
            new ReadHandler(exchange, parameters, cut).start();
        }
    }

    @Override
    public void onClosed() {
        body.release();
    }
}
