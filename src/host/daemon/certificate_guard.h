// A host's certificates, the revocations that it knows of, and what they mean for its stream to a controller.
#pragma once

#include <grpcpp/security/credentials.h>

#include <filesystem>

#include "baton/cluster.pb.h"
#include "security/trust.h"

namespace baton::host {

class CertificateGuard {
 public:
  // The certificates at the two ends of a port's present stream.
  struct Ends {
    std::string own_serial;
    std::shared_ptr<const security::PeerCertificate> controller;
  };

  // With no `certificates` there is no TLS. Revocations are kept in `run_dir`, so that an agent that restarts does
  // not believe a revoked controller. Throws std::runtime_error if the certificates are unusable.
  CertificateGuard(const std::filesystem::path& certificates, const std::filesystem::path& run_dir);

  // Null without TLS.
  security::Trust* trust() { return trust_.get(); }

  // For a new stream.
  std::shared_ptr<grpc::ChannelCredentials> credentials(Ends& ends);
  // See GrpcControllers::Inspector.
  std::string inspect(Ends& ends, const std::string& certificate, const cluster::ControllerMessage& message);

 private:
  void on_revoked(const cluster::Revoked& revoked);

  const std::filesystem::path revoked_file_;
  std::shared_ptr<security::Trust> trust_;
  // One name a line, as in the file.
  std::string revoked_;
};

}  // namespace baton::host
