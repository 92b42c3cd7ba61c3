# The image of the CSI driver. From the top of the repository: docker build -f packaging/Dockerfile -t tarn .

FROM rust:1.95-bookworm AS build
COPY . /source
WORKDIR /source
RUN cargo install --locked --path crates/tarn --root /usr/local && strip /usr/local/bin/tarn

FROM debian:bookworm-slim
COPY --from=build /etc/ssl/certs/ca-certificates.crt /etc/ssl/certs/
COPY --from=build /usr/local/bin/tarn /usr/local/bin/
ENTRYPOINT ["tarn"]
