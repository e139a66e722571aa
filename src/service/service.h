// What systemd and its operators expect of a daemon.
#pragma once

namespace baton::service {

// People send SIGHUP to have settings read again, and systemd does not restart a service that dies of it. From now on
// it is ignored. Certificates are read again without it, and settings at a restart.
void survive_hangups();

// Lets `systemctl start` return. Only the first call does anything, and only under systemd.
void announce_ready();

}  // namespace baton::service
