# An image of the server. From the root of the checkout:
#
#     docker build --file deploy/Dockerfile --tag tidewater .
#
# `--build-arg PROGRAM=skylark` gives one of an application with linked code. It is installed under the same name.

FROM rust:1.95-bookworm AS build
ARG PROGRAM=tidewater
WORKDIR /source
COPY . .
RUN cargo build --release --locked --workspace --bin "$PROGRAM" && install --strip "target/release/$PROGRAM" /tidewater

FROM debian:bookworm-slim
COPY --from=build /etc/ssl/certs/ca-certificates.crt /etc/ssl/certs/
COPY --from=build /tidewater /usr/local/bin/
RUN install --directory --owner 10001 --group 10001 --mode 770 /data
USER 10001:10001
VOLUME /data
EXPOSE 7000 7001
ENTRYPOINT ["tidewater"]
CMD ["--help"]
