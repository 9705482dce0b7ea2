# btrfs-remount-unseen: on Btrfs a witness vouched for a volume that had been mounted again

**Fixed,** for servers and the PostgreSQL example, which now share `internal/process/volume`. No loss had been shown.

**The cause.** Both found the mount by the files' device number. Btrfs gives out numbers that belong to no device.

**The cure.** An ioctl gives the file system's UUID, which names its folder under `/sys/fs/btrfs`. That has another inode at each mount, and lists the real devices.
The id from `statfs` is added, since it differs between a subvolume and its snapshot.

Mount ids would serve for any file system, but differ in each container and sandbox, so every restart there would count as a reboot.
The device's path in `mountinfo` need not exist in a container.

**What remains.** ZFS, overlayfs and NFS have no such folder, so a remount that gets the same device number is still unseen there.
Since servers have [runs](../consensus/runs-in-the-log.md), that loses nothing by itself. A disk that is rolled back behind its witness has too few writes, whatever the mount. One that ran without the witness did so in another run, which counted only once it had the seat.
If it is then put back exactly, it is the original of a snapshot, which the model and the story `witness_of_a_disk_that_was_left` play. What is left is [a majority of those](majority-moved-at-once.md).
A volume that is rolled back under a *running* server was not tried, for want of ZFS. It breaks the assumption of honest syncs.

**The test.** `TestTheSettingChangesWhenTheVolumeIsMountedAgain/btrfs`.
