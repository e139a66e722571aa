// Every field that a client or a host can send has a bound, and what they get stored fits one write.
#include "control/requests/bounds.h"

#include <gmock/gmock.h>

#include "baton/cluster.pb.h"

namespace baton::control {
namespace {

using google::protobuf::Descriptor;
using google::protobuf::FieldDescriptor;
using google::protobuf::Message;
using Path = std::vector<const FieldDescriptor*>;

std::unique_ptr<Message> make(const Descriptor& type) {
  return std::unique_ptr<Message>{google::protobuf::MessageFactory::generated_factory()->GetPrototype(&type)->New()};
}

bool is_message(const FieldDescriptor& field) {
  return field.cpp_type() == FieldDescriptor::CPPTYPE_MESSAGE;
}

bool is_text(const FieldDescriptor& field) {
  return field.cpp_type() == FieldDescriptor::CPPTYPE_STRING;
}

void collect_paths(const Descriptor& type, const Path& above, std::vector<Path>& paths) {
  for (int i = 0; i < type.field_count(); ++i) {
    const FieldDescriptor* field = type.field(i);
    ASSERT_THAT(above, testing::Not(testing::Contains(field))) << "a recursive message has no largest size";
    Path path = above;
    path.push_back(field);
    paths.push_back(path);
    if (is_message(*field)) collect_paths(*field->message_type(), path, paths);
  }
}

// To every field of every message that comes from outside.
std::vector<Path> all_paths() {
  std::vector<Path> paths;
  collect_paths(*cluster::HostMessage::descriptor(), {}, paths);
  const auto& service = *v1::Page::descriptor()->file()->service(0);
  for (int i = 0; i < service.method_count(); ++i) collect_paths(*service.method(i)->input_type(), {}, paths);
  return paths;
}

// The message that has the path's last field.
Message& descend(Message& root, const Path& path) {
  Message* message = &root;
  for (size_t i = 0; i + 1 < path.size(); ++i) {
    const auto& reflection = *message->GetReflection();
    message =
        path[i]->is_repeated() ? reflection.AddMessage(message, path[i]) : reflection.MutableMessage(message, path[i]);
  }
  return *message;
}

// By way of the wire, where any type of element can be written as zeros.
void add_elements(Message& message, const FieldDescriptor& field, int count) {
  google::protobuf::UnknownFieldSet wire;
  for (int i = 0; i < count; ++i) {
    if (is_message(field)) {
      message.GetReflection()->AddMessage(&message, &field);
    } else if (is_text(field)) {
      message.GetReflection()->AddString(&message, &field, "");
    } else if (field.type() == FieldDescriptor::TYPE_FIXED64 || field.type() == FieldDescriptor::TYPE_DOUBLE) {
      wire.AddFixed64(field.number(), 0);
    } else {
      wire.AddVarint(field.number(), 0);
    }
  }
  std::string bytes;
  ASSERT_TRUE(wire.SerializeToString(&bytes) && message.MergeFromString(bytes));
}

TEST(Bounds, EveryStringAtEveryDepthIsRefusedOrCutOneByteOverItsBound) {
  for (const Path& path : all_paths()) {
    const FieldDescriptor& field = *path.back();
    if (!is_text(field)) continue;
    SCOPED_TRACE(field.full_name());
    const Bound bound = bound_of(field);
    for (const size_t size : {bound.bytes, bound.bytes + 1}) {
      const auto root = make(*path.front()->containing_type());
      Message& holder = descend(*root, path);
      const auto& reflection = *holder.GetReflection();
      const std::string text(size, 'x');
      field.is_repeated() ? reflection.AddString(&holder, &field, text) : reflection.SetString(&holder, &field, text);
      EXPECT_EQ(enforce_bounds(*root).ok(), size == bound.bytes || bound.truncate);
      if (bound.truncate) {
        EXPECT_EQ(reflection.GetString(holder, &field).size(), bound.bytes);
      }
    }
  }
}

TEST(Bounds, EveryListAtEveryDepthIsRefusedOrCutOneElementOverItsBound) {
  for (const Path& path : all_paths()) {
    const FieldDescriptor& field = *path.back();
    if (!field.is_repeated()) continue;
    SCOPED_TRACE(field.full_name());
    const Bound bound = bound_of(field);
    const auto root = make(*path.front()->containing_type());
    Message& holder = descend(*root, path);
    add_elements(holder, field, bound.elements);
    EXPECT_TRUE(enforce_bounds(*root).ok());
    add_elements(holder, field, 1);
    EXPECT_EQ(enforce_bounds(*root).ok(), bound.truncate);
    EXPECT_EQ(holder.GetReflection()->FieldSize(holder, &field), bound.elements + (bound.truncate ? 0 : 1));
  }
}

TEST(Bounds, UnknownFieldsAreDroppedAtEveryDepth) {
  for (const Path& path : all_paths()) {
    const auto root = make(*path.front()->containing_type());
    Message& holder = descend(*root, path);
    holder.GetReflection()->MutableUnknownFields(&holder)->AddLengthDelimited(999, "smuggled");
    EXPECT_TRUE(enforce_bounds(*root).ok());
    EXPECT_THAT(root->SerializeAsString(), testing::Not(testing::HasSubstr("smuggled"))) << path.back()->full_name();
  }
}

size_t largest_size(const Descriptor& type) {
  constexpr size_t kTagAndVarint = 12;
  size_t total = 0;
  for (int i = 0; i < type.field_count(); ++i) {
    const FieldDescriptor& field = *type.field(i);
    const Bound bound = bound_of(field);
    const bool is_bounded_whole = is_text(field) || (is_message(field) && !field.is_repeated() && bound.bytes != 0);
    const size_t content = is_bounded_whole ? bound.bytes : is_message(field) ? largest_size(*field.message_type()) : 0;
    total += (kTagAndVarint + content) * (field.is_repeated() ? bound.elements : 1);
  }
  return total;
}

// If this fails, a new field needs a tighter bound than the default, in bounds.cc.
TEST(Bounds, WhatIsStoredOrKeptForEachMigrationIsSmall) {
  EXPECT_LT(largest_size(*cluster::Ending::descriptor()), 16U << 10);
  EXPECT_LT(largest_size(*cluster::ChangeRequest::descriptor()), 512U << 10);
  EXPECT_LT(largest_size(*cluster::AppendRequest::descriptor()), 512U << 10);
  EXPECT_LT(largest_size(*v1::Progress::descriptor()), 64U << 10);
}

TEST(Bounds, AHostsSpecIsRefusedIfItIsTooLargeAsAWhole) {
  cluster::Change change;
  const size_t most = bound_of(*cluster::Change::descriptor()->FindFieldByName("spec")).bytes;
  while (change.spec().ByteSizeLong() <= most) {
    ASSERT_TRUE(enforce_bounds(change).ok());
    change.mutable_spec()->mutable_qemu()->add_cpu_flags(std::string(1000, 'x'));
  }
  EXPECT_FALSE(enforce_bounds(change).ok());
}

TEST(Bounds, ATruncatedExplanationIsStillUtf8) {
  v1::Failure failure;
  failure.set_detail("x");
  for (int i = 0; i < 2000; ++i) failure.mutable_detail()->append("\u20ac");
  ASSERT_TRUE(enforce_bounds(failure).ok());
  EXPECT_LT(failure.detail().size(), 2000U);
  EXPECT_TRUE(v1::Failure{}.ParseFromString(failure.SerializeAsString()));
}

}  // namespace
}  // namespace baton::control
