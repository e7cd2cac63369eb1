# The image of agents and controllers, which also carries the hook's jar. Its context is the
# directory that holds the archive, which in a checkout is dist/target.

# Any image will do that has Java 17 or newer, glibc and a shell.
ARG BASE=docker.io/library/eclipse-temurin:17-jre

FROM scratch AS archive
ADD foreflow-*.tar.gz /

FROM $BASE
COPY --from=archive /foreflow-*/ /opt/foreflow/
ENV PATH=/opt/foreflow:$PATH
USER 185
ENTRYPOINT ["/opt/foreflow/foreflow"]
