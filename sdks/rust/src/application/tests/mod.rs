mod catalog;
mod manifests;
