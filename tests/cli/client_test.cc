// Which controllers a command's calls go to.
#include "cli/client.h"

#include <gtest/gtest.h>

#include <atomic>
#include <thread>

#include "tests/support/scratch.h"

namespace baton::cli {
namespace {

// A frozen one holds each call until its caller gives up.
class Controller final : public v1::Baton::Service {
 public:
  explicit Controller(bool frozen) : frozen_(frozen) {
    int port = 0;
    grpc::ServerBuilder builder;
    builder.AddListeningPort("127.0.0.1:0", grpc::InsecureServerCredentials(), &port);
    server_ = builder.RegisterService(this).BuildAndStart();
    address = "127.0.0.1:" + std::to_string(port);
  }
  ~Controller() override { server_->Shutdown(); }

  grpc::Status GetVm(grpc::ServerContext* context, const v1::GetRequest* request, v1::Vm* vm) override {
    vm->set_name(request->name());
    return answer(*context);
  }
  grpc::Status DeleteVm(grpc::ServerContext* context, const v1::ChangeRequest* /*request*/, v1::Vm* /*vm*/) override {
    return answer(*context);
  }

  std::string address;
  std::atomic<int> calls = 0;
  // Of the last.
  std::atomic<std::chrono::system_clock::time_point> deadline;
  std::atomic<size_t> recency_headers = 0;
  std::atomic<bool> allowed_an_age = false;

 private:
  grpc::Status answer(const grpc::ServerContext& context) {
    ++calls;
    deadline = context.deadline();
    allowed_an_age = context.client_metadata().count("baton-max-age-ms") > 0;
    recency_headers =
        context.client_metadata().count("baton-max-age-ms") + context.client_metadata().count("baton-after");
    while (frozen_ && !context.IsCancelled()) std::this_thread::sleep_for(1ms);
    return grpc::Status::OK;
  }

  const bool frozen_;
  std::unique_ptr<grpc::Server> server_;
};

class ClientTest : public ::testing::Test {
 protected:
  // A retry's deadline is at least 2 s after that of the try before it. A hedge has the same.
  bool was_hedged() const { return well_.deadline.load() < frozen_.deadline.load() + 1s; }

  Controller frozen_{true};
  Controller well_{false};
  Client client_{{.controllers = {frozen_.address, well_.address}}, 60s};
};

TEST_F(ClientTest, ASlowReadAlsoGoesToAnotherControllerWhichIsThenAskedFirst) {
  EXPECT_EQ(client_.get(&Client::Stub::GetVm, "web").name(), "web");
  // On a starved machine the first call may be cancelled before it arrives.
  EXPECT_TRUE(frozen_.calls == 0 || was_hedged());
  client_.call(&Client::Stub::DeleteVm, v1::ChangeRequest{});
  EXPECT_LE(frozen_.calls, 1);
}

TEST_F(ClientTest, AChangeGoesToAnotherOnlyOnceItHasBeenGivenUp) {
  client_.call(&Client::Stub::DeleteVm, v1::ChangeRequest{});
  EXPECT_FALSE(was_hedged());
}

// As with a controller of 0.3.0, which gives none.
TEST_F(ClientTest, AfterAnAnswerWithNoTokenTheNextReadIsStrict) {
  const testing::Scratch scratch;
  const TokenFile file(scratch.path() / "token");
  file.update(file.read(), "earlier");
  Client client{{.controllers = {well_.address}}, 60s};
  client.set_max_age(3s);
  client.set_token_file(scratch.path() / "token");
  client.get(&Client::Stub::GetVm, "web");
  EXPECT_EQ(well_.recency_headers, 2);
  client.get(&Client::Stub::GetVm, "web");
  EXPECT_FALSE(well_.allowed_an_age);
  EXPECT_EQ(well_.recency_headers, 1);
}

TEST(TokenFile, KeepsNeitherTokenOfTwoCallsThatOverlap) {
  const testing::Scratch scratch;
  const TokenFile file(scratch.path() / "token");
  const TokenFile::Content before_both = file.read();
  file.update(before_both, "newer");
  EXPECT_EQ(file.read().token(), "newer");
  file.update(before_both, "older");
  EXPECT_EQ(file.read().token(), std::nullopt);
}

}  // namespace
}  // namespace baton::cli
