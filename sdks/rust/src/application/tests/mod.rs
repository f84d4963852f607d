mod catalog;
mod manifests;
mod outlines;
mod plain_runs;
mod row_defaults;
mod stray_nulls;
