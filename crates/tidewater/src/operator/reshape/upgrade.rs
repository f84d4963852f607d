//! `finish-upgrade`.

use tidewater_protocol::RuntimeVersion;

use crate::{Error, http::operator::reshaping::FINISH_UPGRADE, operator::Target};

impl Target {
    pub(super) fn finish_upgrade(&self) -> Result<(), Error> {
        let version: RuntimeVersion = self.remote()?.post(FINISH_UPGRADE)?;
        self.print(&version, |version| {
            format!("The cluster has runtime version {version}, which is its nodes' newest.")
        });
        Ok(())
    }
}
