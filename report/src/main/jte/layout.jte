@import gg.jte.Content
@import isofarm.report.html.Assets
@import isofarm.report.html.Link
@import java.util.List
@import isofarm.report.html.PageMode
@param PageMode mode
@param String title
@param List<Link> parents
@param Content body
<!doctype html>
<html lang="en">
<head>
<meta charset="utf-8">
<meta name="viewport" content="width=device-width, initial-scale=1">
<meta http-equiv="Content-Security-Policy" content="${Assets.CONTENT_SECURITY_POLICY}">
<link rel="icon" href="data:,">
<title>${title} · isofarm</title>
$unsafe{Assets.STYLE_ELEMENT}
</head>
<body>
<nav>
  <strong>isofarm</strong>
  @for(Link parent : parents)
    <a href="${parent.path()}">${parent.text()}</a>
  @endfor
  <span>${title}</span>
  @if(mode.isDashboard())
    <form method="post"><span id="age" class="muted"></span> <button name="command" value="logout">Log out</button></form>
  @endif
</nav>
<main>
${body}
</main>
$unsafe{Assets.SCRIPT_ELEMENT}
</body>
</html>
