mod catalog;
mod manifests;
mod upgrade;
