baton_program(baton-zone
  SOURCES main.cc cell_clients.cc list_service.cc page.cc
  USES baton_cli baton_page_files baton_service baton_settings baton_zone_service)
