// Each call is a stream of questions and answers, which counts against its caller's account.
#include "control/server/standard_services.h"

#include <google/protobuf/descriptor.pb.h>

#include "baton/standard_services.pb.h"
#include "control/server/outbox.h"

namespace baton::control {
namespace {

using google::protobuf::FileDescriptor;
using standard::Health;

constexpr std::string_view kCheckHealth = "/grpc.health.v1.Health/Check";
constexpr std::string_view kWatchHealth = "/grpc.health.v1.Health/Watch";
constexpr std::string_view kReflect = "/grpc.reflection.v1alpha.ServerReflection/ServerReflectionInfo";
constexpr const char* kApi = "baton.v1.Baton";
constexpr Bytes kLargestQuestion = 4_KiB;

grpc::ByteBuffer health(Health::Status status) {
  Health message;
  message.set_status(status);
  return bytes_of(message);
}

void add_with_imports(const FileDescriptor& file, std::set<const FileDescriptor*>& added,
                      standard::SchemaAnswer::Files& files) {
  if (!added.insert(&file).second) return;
  google::protobuf::FileDescriptorProto description;
  file.CopyTo(&description);
  files.add_files(description.SerializeAsString());
  for (int i = 0; i < file.dependency_count(); ++i) add_with_imports(*file.dependency(i), added, files);
}

// No message of Baton's has extensions.
grpc::ByteBuffer describe(const standard::SchemaQuestion& question) {
  const auto& pool = *google::protobuf::DescriptorPool::generated_pool();
  const FileDescriptor* file = nullptr;
  if (question.has_file_named()) file = pool.FindFileByName(question.file_named());
  if (question.has_file_with_symbol()) file = pool.FindFileContainingSymbol(question.file_with_symbol());

  standard::SchemaAnswer answer;
  answer.set_host(question.host());
  *answer.mutable_question() = question;
  if (std::set<const FileDescriptor*> added; file != nullptr) {
    add_with_imports(*file, added, *answer.mutable_files());
  } else if (question.has_services()) {
    for (const char* name : {kApi, "baton.cluster.Cluster", "baton.cluster.Colleague"}) {
      answer.mutable_services()->add_services()->set_name(name);
    }
  } else if (question.has_extensions_of() && pool.FindMessageTypeByName(question.extensions_of()) != nullptr) {
    answer.mutable_extensions()->set_type(question.extensions_of());
  } else {
    answer.mutable_error()->set_code(grpc::StatusCode::NOT_FOUND);
    answer.mutable_error()->set_message("this server has no such file, symbol or extension");
  }
  return bytes_of(answer);
}

}  // namespace

class StandardServices::Stream final : public Outbox<grpc::ServerGenericBidiReactor, grpc::ByteBuffer> {
 public:
  Stream(StandardServices& services, const Admitted& caller, std::string method, Connections::OpenCall open)
      : Outbox(services.core_, caller.account),
        services_(services),
        method_(std::move(method)),
        connection_(caller.connection),
        open_(std::move(open)) {}

  absl::Status begin() {
    if (method_ != kCheckHealth && method_ != kWatchHealth && method_ != kReflect) {
      return absl::UnimplementedError("this controller has no such call; it may be of an older version");
    }
    auto hold = account_->hold(method_ == kCheckHealth ? Resource::kCalls : Resource::kStreams);
    if (!hold.ok()) return hold.status();
    hold_ = *std::move(hold);
    StartRead(&question_);
    return absl::OkStatus();
  }

 private:
  void OnReadDone(bool ok) override {
    if (!ok) return end(grpc::Status::OK);
    Connections::on_message(connection_.get(), Bytes{question_.Length()});
    const absl::Status status = method_ == kReflect ? answer_about_schema() : answer_about_health();
    if (!status.ok() || method_ == kCheckHealth) end(to_grpc(status));
  }

  absl::Status answer_about_schema() {
    standard::SchemaQuestion question;
    if (absl::Status status = parse_bounded(question_, kLargestQuestion, question); !status.ok()) return status;
    send(describe(question));
    unless_ending([this] { StartRead(&question_); });
    return absl::OkStatus();
  }

  absl::Status answer_about_health() {
    standard::HealthQuestion question;
    if (absl::Status status = parse_bounded(question_, kLargestQuestion, question); !status.ok()) return status;
    if (question.service().empty() || question.service() == kApi) {
      services_.report_health(std::static_pointer_cast<Stream>(shared_from_this()), method_ == kWatchHealth);
    } else if (method_ == kWatchHealth) {
      send(health(Health::SERVICE_UNKNOWN));
    } else {
      return absl::NotFoundError("this server has no such service");
    }
    return absl::OkStatus();
  }

  void on_over() override {}

  StandardServices& services_;
  const std::string method_;
  const std::shared_ptr<Connections::Connection> connection_;
  const Connections::OpenCall open_;
  Account::Hold hold_;
  grpc::ByteBuffer question_;
};

grpc::ServerGenericBidiReactor* StandardServices::CreateReactor(grpc::GenericCallbackServerContext* context) {
  using security::Role;
  Connections::OpenCall open;
  const absl::StatusOr<Admitted> caller =
      doorkeeper_.admit(*context, {Role::kViewer, Role::kOperator, Role::kController}, open);
  const auto stream = std::make_shared<Stream>(*this, caller.value_or(Admitted{}), context->method(), std::move(open));
  auto* reactor = stream->release();
  const absl::Status status = caller.ok() ? stream->begin() : caller.status();
  if (!status.ok()) stream->end(to_grpc(status, *context));
  return reactor;
}

void StandardServices::report_health(const std::shared_ptr<Stream>& stream, bool watches) {
  const std::scoped_lock lock{mutex_};
  stream->send(health(serving_ ? Health::SERVING : Health::NOT_SERVING));
  if (!watches) return;
  std::erase_if(watchers_, [](const auto& each) { return each.expired(); });
  watchers_.push_back(stream);
}

void StandardServices::set_serving(bool serving) {
  const std::scoped_lock lock{mutex_};
  serving_ = serving;
  for (const auto& each : watchers_) {
    if (const auto stream = each.lock()) stream->send(health(serving ? Health::SERVING : Health::NOT_SERVING));
  }
}

}  // namespace baton::control
