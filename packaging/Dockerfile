# UNTESTED: this image has never been built or run.
#
# From the directory of an extracted release archive:
#   docker build --file packaging/Dockerfile --tag tierstream .
#   docker run --network host --volume /etc/tierstream:/etc/tierstream:ro --volume tierstream:/var/lib/tierstream \
#       tierstream node --config /etc/tierstream/node.properties
FROM eclipse-temurin:25-jre

RUN useradd --system --uid 7400 --home-dir /var/lib/tierstream --create-home tierstream
COPY bin /opt/tierstream/bin
COPY lib /opt/tierstream/lib

USER tierstream
ENV TIERSTREAM_SET_DATA_DIRECTORY=/var/lib/tierstream/data
VOLUME /var/lib/tierstream
EXPOSE 7400 7401 7402 7403
ENTRYPOINT ["/opt/tierstream/bin/tierstream"]
CMD ["node"]
