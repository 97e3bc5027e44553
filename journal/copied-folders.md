# A copy of the first folder

## The problem

The file `unbegun` in the operator's folder lets each server begin once. A recovery of a group that never decided must end that leave, or the first folders are a second majority.
`tenure recover --dir` took any folder with that file for the original. Given a copy, it ended the copy's file, and the original later let reinstalled machines begin and decide an epoch again.
The mirror case was just as open: a recovery by the original left the copy's leave in force.

## Options

| Option | Why not, or why |
|---|---|
| Always demand `--unbegun-is-gone` | It turns a fact that the command can check into a word that scripts always give |
| Note the folder's path in the file | A copy on another machine often has the same path, and a rename would be refused |
| Let a copy begin servers, and only refuse it in a recovery | It leaves the mirror case |
| **The file names its own inode and time of birth** | Chosen. There is one leave, and ending it ends all. An old copy that is put back over the original is known too, which used to be a known limit |

None of the others was built. The file also names its folder's time of birth, since `cp -al` would otherwise give two folders the same file. It names no device, whose number may change at a reboot,
and not the folder's inode, which overlay file systems do not keep.

The mark `begun` needs no tie to its file, because only the original makes it. It was first thought to need no tie at all, but [it must name its pod](bugs/mark-of-an-earlier-pod-passes-for-the-original-folder.md).

## The cost

A folder that is moved to another disk or machine before all servers have begun is a copy for all that can be seen. So is the file of an earlier release.
The refusal names the step: `tenure begin --only-copy`, which is the operator's word that no other copy has the file.

## What is left

A snapshot of the whole disk keeps inodes and births, and cannot be told from the original.
