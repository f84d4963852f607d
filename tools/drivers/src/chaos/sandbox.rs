//! Packet filters and small disks, inside network and mount namespaces that exist for one schedule alone.

use std::{
    fs,
    path::{Path, PathBuf},
    process::Command,
};

use anyhow::{Result, ensure};

use crate::process::run_tool;

/// Proof that this process is in namespaces of its own, where a filter or a mount can touch nothing else.
pub struct Sandbox(());

impl Sandbox {
    /// Runs a program in fresh namespaces.
    pub fn command(program: impl AsRef<Path>) -> Command {
        let mut command = Command::new("unshare");
        command.args(["--user", "--map-root-user", "--net", "--mount"]).arg(program.as_ref());
        command
    }

    /// Says why this host cannot have one, if so.
    pub fn probe() -> Result<()> {
        let script = "ip link set lo up && nft add table ip probe && mount -t tmpfs tmpfs /tmp";
        run_tool(Sandbox::command("sh").args(["-c", script]))
    }

    /// For a process that [`Sandbox::command`] started.
    pub fn enter() -> Result<Sandbox> {
        // No host in use has its loopback down, but a new network namespace does.
        let is_fresh = std::net::UdpSocket::bind("0.0.0.0:0")?.connect("127.0.0.1:9").is_err();
        ensure!(is_fresh, "this schedule filters packets or mounts a disk, so it runs only in namespaces of its own");
        run_tool(Command::new("ip").args(["link", "set", "lo", "up"]))?;
        Ok(Sandbox(()))
    }

    /// Silently drops the packets that fit any of these nftables matches.
    pub fn drop_packets(&self, matches: &[String]) -> Result<()> {
        let rules: String = matches.iter().map(|rule| format!("add rule ip chaos input {rule} drop; ")).collect();
        let chain = "add chain ip chaos input { type filter hook input priority 0; }";
        run_tool(Command::new("nft").arg(format!("add table ip chaos; {chain}; {rules}")))
    }

    pub fn mend_network(&self) -> Result<()> {
        run_tool(Command::new("nft").arg("delete table ip chaos"))
    }

    /// Covers a folder with an empty disk.
    pub fn mount_small_disk(&self, folder: &Path) -> Result<SmallDisk> {
        run_tool(Command::new("mount").args(["-t", "tmpfs", "-o", "size=96m", "tmpfs"]).arg(folder))?;
        Ok(SmallDisk(folder.into()))
    }
}

pub struct SmallDisk(PathBuf);

impl SmallDisk {
    /// Takes whatever room there is.
    pub fn fill(&self) -> Result<()> {
        let mut ballast = fs::File::options().create(true).append(true).open(self.ballast())?;
        let error = std::io::copy(&mut std::io::repeat(1), &mut ballast).expect_err("the source is endless");
        ensure!(error.kind() == std::io::ErrorKind::StorageFull, "cannot fill the disk: {error}");
        Ok(())
    }

    pub fn make_room(&self) -> Result<()> {
        Ok(fs::remove_file(self.ballast())?)
    }

    fn ballast(&self) -> PathBuf {
        self.0.join("ballast")
    }
}

impl Drop for SmallDisk {
    /// The cluster's folder cannot be removed with a mount in it.
    fn drop(&mut self) {
        run_tool(Command::new("umount").arg("--lazy").arg(&self.0)).ok();
    }
}
