# From the repository's root: docker build --file deploy/Dockerfile --tag baton .
FROM rust:1.95-bookworm AS build
RUN rustup component add llvm-tools
WORKDIR /source
COPY . .
# The commit, for `baton --version`: --build-arg BATON_BUILD=$(git rev-parse --short HEAD)
ARG BATON_BUILD
RUN deploy/build-with-profile.sh

FROM debian:bookworm-slim
COPY --from=build /source/target/pgo/baton /usr/local/bin/baton
USER 65532:65532
ENTRYPOINT ["baton"]
