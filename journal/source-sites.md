# A source belongs to a site

## Problem

In a trial of 0.4.0, an ordinary workstation ran `import undo` on another hospital's runs, and removed 80,385 entries. Import compared nothing of its caller with the source.

## Options

| Option | Result |
|---|---|
| Servers enforce the rule | Impossible without a new design: they see only record IDs, and every workstation can write every list anyway. |
| Every import needs `admin.toml` | Each hospital's nightly job would need the administrator's certificate. |
| A new certificate role for each source | Every scheduled import of 0.4.0 would fail until its host had a new bundle. |
| **The list of sources records a site** | Chosen. It needs no further read, because each command already reads that list. |

The check therefore prevents mistakes, not attacks. It precedes `beginCommand`, whose write would stop an import that the right site is running.

## Sources without a site

Release 0.4.0 recorded no site, and neither the administrator's certificate nor that of `maskstore dev` names a hospital. Refusing such a source would break every scheduled import at the upgrade.
Letting any command claim it would allow the trial's undo. So only an import of an export claims it: that caller has the source's files.
If the wrong site claims a source, the right one gets an error that names both sites, and `import assign` corrects it.
