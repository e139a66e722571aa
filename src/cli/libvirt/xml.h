// An XML document that knows which of its parts have been read. What nobody has read is what an import would lose, so
// an element that this program has never heard of cannot be overlooked.
#pragma once

#include <pugixml.hpp>
#include <set>
#include <string>
#include <vector>

namespace baton::cli::libvirt {

using Element = pugi::xml_node;

// An element, an attribute or an element's text.
struct Part {
  // Such as "devices/disk/driver/@cache='unsafe'".
  std::string what;
  size_t line = 0;
};

// Each `path` is in XPath, and starts from the element that is given with it.
class Xml {
 public:
  // Throws an Error that names the line at fault.
  Xml(const std::string& name, const std::string& text);

  Element root() const { return document_.document_element(); }

  // These read nothing.
  static std::vector<Element> all(Element from, const std::string& path);
  static bool has(Element from, const std::string& path);
  static std::string peek(Element from, const std::string& path);
  Part part(const pugi::xpath_node& node) const;

  // The first match's value or text, which is then read, as are the elements around it. Empty if there is none.
  std::string take(Element from, const std::string& path);
  // Reads each match, with all that is within it. Returns those that had not been read.
  std::vector<Part> take_all(Element from, const std::string& path);
  // An element that nobody has read is listed once, without what is within it.
  std::vector<Part> unread() const;

 private:
  void mark(const pugi::xpath_node& node);
  void add_unread(Element element, std::vector<Part>& parts) const;
  size_t line_at(ptrdiff_t offset) const;

  pugi::xml_document document_;
  // Where each line ends.
  std::vector<ptrdiff_t> line_ends_;
  std::set<const void*> read_;
  std::set<const void*> wholly_read_;
};

}  // namespace baton::cli::libvirt
