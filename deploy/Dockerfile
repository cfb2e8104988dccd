# From the repository's root:
#   docker build -f deploy/Dockerfile -t embedps:0.5.0 .
#   docker build -f deploy/Dockerfile --target trainer -t embedps-trainer:0.5.0 .

FROM rust:1-bookworm AS build
RUN apt-get update && apt-get install -y --no-install-recommends python3-pip
WORKDIR /source
COPY . .
RUN cargo build --release --locked --package embedps-cli
RUN pip wheel --no-deps --wheel-dir dist .

# The Python package, PyTorch and the examples. Start your own training image from these lines.
FROM python:3.12-slim-bookworm AS trainer
COPY --from=build /source/dist /dist
RUN pip install --no-cache-dir /dist/*.whl torch
COPY --chown=65532:65532 examples /app/examples
# The example downloads its data set into this folder.
RUN install -d -o 65532 -g 65532 /app/target
WORKDIR /app
USER 65532:65532

# The server alone.
FROM debian:bookworm-slim
# The certificates are for snapshots and exports in S3, and the two programs for the Helm chart's job.
RUN apt-get update && apt-get install -y --no-install-recommends ca-certificates curl jq && rm -rf /var/lib/apt/lists/*
COPY --from=build /source/target/release/embedps /usr/local/bin/embedps
# A new volume that is mounted here takes over this owner.
RUN install -d -o 65532 -g 65532 -m 700 /data
USER 65532:65532
EXPOSE 7400 7480 7500 7580
ENTRYPOINT ["embedps"]
