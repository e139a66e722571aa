# A token file forgot what a watch had shown

**How it showed.** In an independent test of the clients, `migration list --max-age` lacked a migration that `migration watch` had shown with the same token file.

**Cause.** A stream brings no token, so the file kept one from before it.

**Fix.** The watch takes the token out of the file before it shows anything. The next read is then strict.

**Test.** The script of this name.
