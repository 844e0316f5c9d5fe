# After './mvnw package -DskipTests', build from the checkout's root:
#   docker build --file deploy/Dockerfile --tag waybill cli/target/distribution/waybill
# In an unpacked tarball, the last argument is its root.
FROM eclipse-temurin:25-jdk
RUN useradd --uid 10001 --create-home waybill
COPY bin /opt/waybill/bin
COPY lib /opt/waybill/lib
ENV PATH=/opt/waybill/bin:$PATH XDG_CACHE_HOME=/home/waybill/.cache
USER 10001
# The start-up caches shorten the warm-up of each new worker.
RUN waybill create-caches
EXPOSE 8470 8471 8472 8473
ENTRYPOINT ["waybill"]
