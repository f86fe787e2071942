# Build from the repository's root: docker build --file deploy/Dockerfile --tag lazypage .
# docs/operating/deployment.md describes how to run the image.

FROM rust:1.95-bookworm AS build
WORKDIR /source
COPY Cargo.toml Cargo.lock ./
COPY crates crates
COPY testing testing
# Members of the Cargo workspace.
COPY bindings/node bindings/node
COPY bindings/sqlite bindings/sqlite
RUN cargo install --locked --path crates/cli --root /installed

FROM debian:bookworm-slim
# The root certificates verify an S3 endpoint.
RUN apt-get update \
    && apt-get install --yes --no-install-recommends ca-certificates \
    && rm -rf /var/lib/apt/lists/* \
    && useradd --uid 7400 --user-group --shell /usr/sbin/nologin lazypage \
    && install --directory --owner lazypage --group lazypage --mode 0700 /var/lib/lazypage
COPY --from=build /installed/bin/lazypage /usr/local/bin/lazypage
USER 7400:7400
VOLUME /var/lib/lazypage
EXPOSE 7400/udp 7400-7404/tcp
ENTRYPOINT ["lazypage"]
