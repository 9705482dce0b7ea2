# btrfs-remount-unseen: on Btrfs a witness vouched for a volume that had been mounted again

**Fixed,** for servers and the PostgreSQL example, which now share `internal/storage/volume`. No loss had been shown.

**The cause.** Both found the mount by the files' device number. Btrfs gives out numbers that belong to no device.

**The cure.** An ioctl gives the file system's UUID, which names its folder under `/sys/fs/btrfs`. That has another inode at each mount, and lists the real devices.
The id from `statfs` is added, since it differs between a subvolume and its snapshot.

Mount ids would serve for any file system, but differ in each container and sandbox, so every restart there would count as a reboot.
The device's path in `mountinfo` need not exist in a container.

**What remains.** ZFS, overlayfs and NFS have no such folder, so a remount that gets the same device number is still unseen there.

**The test.** `TestTheSettingChangesWhenTheVolumeIsMountedAgain/btrfs`.
