# Traces went out under the wrong name, or with no credentials

**Mended.** Broken promise.

An independent test of [what is assumed of OpenTelemetry](../finds/reports.md) found both.

**How it showed.** `OTEL_SERVICE_NAME` lost to a `service.name` in `OTEL_RESOURCE_ATTRIBUTES`. An empty `OTEL_EXPORTER_OTLP_TRACES_HEADERS` hid `OTEL_EXPORTER_OTLP_HEADERS`.

**Cause.** Both were left to the library, which departs from the specification there.

**Fix.** The node sets the name last, and passes the headers of the first variable that is not empty.

**Test.** `tools/cases/run reports/service_name_is_overridden reports/empty_variable_drops_credentials`.

**Cost.** None.
