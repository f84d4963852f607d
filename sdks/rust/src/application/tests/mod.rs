mod catalog;
mod manifests;
mod outlines;
mod row_defaults;
mod stray_nulls;
