// Mutual TLS between real gRPC clients and a real server.
#include "security/grpc.h"

#include <absl/synchronization/mutex.h>
#include <grpcpp/generic/async_generic_service.h>
#include <grpcpp/generic/generic_stub.h>
#include <grpcpp/server_builder.h>
#include <gtest/gtest.h>
#include <openssl/rand.h>

#include <future>
#include <thread>

#include "base/units.h"
#include "security/authority.h"
#include "tests/support/scratch.h"

namespace baton::security {
namespace {

// Ends every call with the caller's identity as its error message.
class WhoAmI : public grpc::CallbackGenericService {
  struct Reactor : grpc::ServerGenericBidiReactor {
    void OnDone() override { delete this; }
  };

  grpc::ServerGenericBidiReactor* CreateReactor(grpc::GenericCallbackServerContext* context) override {
    const std::optional<Identity> caller = identity_of(context->auth_context().get());
    auto* reactor = new Reactor;
    reactor->Finish({grpc::StatusCode::ABORTED, caller ? to_string(*caller) : "nobody"});
    return reactor;
  }
};

class GrpcTest : public ::testing::Test {
 protected:
  std::filesystem::path issue(Role role, const std::string& name, std::chrono::days lifetime = kDefaultLifetime) {
    issue_certificates(scratch_.path(), role, {name}, lifetime);
    return directory_of(scratch_.path(), {role, name});
  }

  void serve(const std::filesystem::path& certificates) {
    grpc::ServerBuilder builder;
    builder.AddListeningPort("127.0.0.1:0", server_credentials(certificates), &port_);
    builder.RegisterCallbackGenericService(&service_);
    server_ = builder.BuildAndStart();
  }

  std::string call(const std::shared_ptr<grpc::ChannelCredentials>& credentials) const {
    grpc::GenericStub stub{connect("127.0.0.1:" + std::to_string(port_), kControllerName, credentials)};
    grpc::ClientContext context;
    const grpc::Slice nothing;
    const grpc::ByteBuffer request{&nothing, 1};
    grpc::ByteBuffer response;
    std::promise<grpc::Status> done;
    stub.UnaryCall(&context, "/who/ami", {}, &request, &response, [&](grpc::Status status) { done.set_value(status); });
    const grpc::Status status = done.get_future().get();
    return status.error_code() == grpc::StatusCode::ABORTED ? status.error_message() : "refused";
  }

  testing::Scratch scratch_;
  WhoAmI service_;
  int port_ = 0;
  std::unique_ptr<grpc::Server> server_;
};

TEST_F(GrpcTest, TheServerLearnsWhoCalls) {
  serve(issue(Role::kController, "c"));
  EXPECT_EQ(call(client_credentials(issue(Role::kOperator, "alice"))), "operator:alice");
  EXPECT_EQ(call(static_client_credentials(issue(Role::kHost, "a-1.x"))), "host:a-1.x");
}

TEST_F(GrpcTest, WithoutTlsTheCallerIsNobody) {
  serve("");
  EXPECT_EQ(call(client_credentials("")), "nobody");
}

TEST_F(GrpcTest, ACallerWithoutACurrentCertificateFromTheSameAuthorityIsRefused) {
  serve(issue(Role::kController, "c"));
  const std::string authority = load_certificates(issue(Role::kViewer, "v")).authority;
  Certificates stranger = load_certificates(issue(Role::kStoreClient, "c"));
  stranger.authority = authority;
  EXPECT_EQ(call(static_client_credentials(stranger)), "refused");
  EXPECT_EQ(call(static_client_credentials(issue(Role::kViewer, "expired", std::chrono::days{-1}))), "refused");
  EXPECT_EQ(call(grpc::SslCredentials({authority})), "refused");
  EXPECT_EQ(call(client_credentials("")), "refused");
}

TEST_F(GrpcTest, AHostCannotPoseAsAController) {
  serve(issue(Role::kHost, kControllerName));
  EXPECT_EQ(call(client_credentials(issue(Role::kViewer, "v"))), "refused");
  EXPECT_EQ(call(static_client_credentials(issue(Role::kViewer, "v"))), "refused");
}

TEST_F(GrpcTest, BothSidesPickUpReplacedCertificates) {
  serve(issue(Role::kController, "c", std::chrono::days{-1}));
  const auto credentials = client_credentials(issue(Role::kViewer, "v", std::chrono::days{-1}));
  ASSERT_EQ(call(credentials), "refused");
  issue(Role::kController, "c");
  issue(Role::kViewer, "v");
  for (int tries = 0; tries < 100 && call(credentials) == "refused"; ++tries) std::this_thread::sleep_for(200ms);
  EXPECT_EQ(call(credentials), "viewer:v");
}

bool openssl_works() {
  unsigned char byte = 0;
  return ::RAND_bytes(&byte, 1) == 1;
}

// Handlers run last to first, so this one follows any that OpenSSL adds when it is first used.
[[noreturn]] void use_openssl_before_and_during_exit() {
  const bool ready = std::atexit([] { ::_exit(openssl_works() ? 0 : 1); }) == 0 && openssl_works();
  ready ? std::exit(2) : ::_exit(3);
}

TEST(GrpcThreads, MayUseOpenSslWhileTheProcessExits) {
  GTEST_FLAG_SET(death_test_style, "threadsafe");
  EXPECT_EXIT(use_openssl_before_and_during_exit(), ::testing::ExitedWithCode(0), "");
}

[[noreturn]] void wait_for_a_mutex_after_a_connect() {
  absl::Mutex mutex;
  mutex.Lock();
  const auto wait_in_line = [&] {
    errno = EINPROGRESS;
    const absl::MutexLock lock{&mutex};
    if (errno == ENOENT) ::_exit(1);
  };
  std::thread first{wait_in_line};
  std::thread second{wait_in_line};
  std::this_thread::sleep_for(200ms);
  mutex.Unlock();
  first.join();
  second.join();
  ::_exit(0);
}

TEST(GrpcThreads, DoNotFindAFileMissingWhenTheyFirstWaitForAMutex) {
  GTEST_FLAG_SET(death_test_style, "threadsafe");
  EXPECT_EXIT(wait_for_a_mutex_after_a_connect(), ::testing::ExitedWithCode(0), "");
}

}  // namespace
}  // namespace baton::security
